# Several threads for links, and fewer calls for each byte

## The problem

One thread read all of a node's sockets. With TLS it took 1.14 s a gigabyte, which capped a node at 7 Gbit/s however many cores it had.
In a night of 5e7 edges on 16 × 2 it was 18% of all processor time, and decryption was only 0.6 of those points. The rest was system calls,
wake-ups, copies and handshakes. On 16 real machines, passes never sent more than about 130 MB/s over links of 300.

## What was built

- **Long reads.** rustls asks for 4 KiB at a time. A reader beneath it now takes 64 KiB, into a buffer that belongs to the thread and not to the connection.
- **Link threads,** one for every four compute threads. Only the handshake tells what a connection is for, so its socket moves to another
  runtime afterwards (`movable.rs`). Calls, sessions and handshakes stay on the main thread. A simulation has no link threads, and runs the tasks that it ran before.
- **Fewer credits.** Credit came back in steps of 16 KiB, so every batch of 32 or 40 KiB was answered with a write. A bundle now names a step of about a quarter
  of its sender's window. Two things could then deadlock. A window may shrink below a step that the receiver is still waiting to fill, and a
  consumer at its barrier sleeps through its last 16 KiB. So a sender may always have that step and 16 KiB in flight.
- **Peers interleaved.** Beside other passes a hop's window is 256 KiB, which at 2 ms is 130 MB/s. Peeling sent to one peer after another, and betweenness answered requests
  in the order in which they came. The rest took strict turns, which leaves only the fullest peer at the end. `interleave` now spreads each peer's tasks over the whole superstep.
  This is argued, not measured: four shared cores cannot fill such links.

MEASURED

## Not built

| option | why not |
|---|---|
| Tokio's runtime of many threads for the whole node | One line, but every handler would run beside every other, in orders that the simulation never tries |
| Calls on the link threads | Their handlers belong to the main thread, so each call would take two more wake-ups. Their bulk goes to a disk, which is slower than that thread |
| A record layer of our own on rustls's keys | It would save two copies and an allocation for each record, about a fifth of a link thread. We would then own nonces and key updates |
| Local sums while a walk sends | A partial sum needs 128 bytes a master, which doubles a walk's rows, or another rounding, for which the proof has no room. Passes that run at once overlap in this way already. It was measured earlier at 1.25 times at most |

## A wrong guess

Handshakes were 2% of that small night, on certificates of the curve P-384. Keys on P-256 cut them to a quarter, and we took that to be free because the key
exchange was surely X25519. It is P-384 too, so the change would have weakened every cluster, to save a cost that does not grow with the graph. It was taken out again.
