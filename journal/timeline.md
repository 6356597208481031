# Seeing where a night went

**Problem.** On 16 machines the cluster was idle for four fifths of a night, and only reading the logs showed that one pass ran alone for most of it.

**Busy** is the nodes' processor time over their threads' time.

| where the time could come from | |
|---|---|
| Each pass adds up its own | It misses layouts, filters, storing, sockets and stopped attempts, and passes share their threads |
| Heartbeats | They are a second apart, so the end of a load would be counted in a batch of two seconds |
| **A reading of the process's clock before every report, and when a run begins** | Each is sent only if it has 5 ms to tell, so an idle node adds next to no messages |

The leader keeps one series for the whole cluster, and not one for each batch, so a report from a node costs the same however many batches are open. Slices are
joined as they age, and a week takes under 5,000. For a batch of 2.2 s on 8 nodes, `busy` came to 4.70 core-seconds, and `/proc` said 4.74.

**The timeline** could have been drawn from the passes' reports, which are stored anyway. But those exist only for attempts that answered a job, and what one
looks for in a bad night is the others: those that were stopped, layouts that were built and not used, and what is still running. So `coordinator/src/activity` compares
the list of attempts with the one that it saw last. The scheduler does not know of it, and all that it is told is that an attempt was complete.

It is written once, into the batch's record, when the batch ends. A write for each span would outlast a change of leader, but would add to every commit for the sake of a picture.

**Bounds.** There are at most 128 rows and 512 spans. The two neighbours that together take the least time are joined first, so a long pass and a long gap, which are the tail,
are the last to change. The dashboard's test draws that largest timeline in Chromium.

**Ids.** The dashboard showed no vertex's id, so none was rounded, but it parsed them as doubles. It now shows a job's sampled sources, and keeps their digits as it parses.
