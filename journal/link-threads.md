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
- **Waking at half.** A sender that ran out of room was woken, with all its threads, for each batch that left. It now waits until half of its backlog has gone.

## What each part buys

Lifted at 2e7 edges on 4 × 8 with TLS and `--groups 1`, on four cores of a host that was overloaded three times over. Each row is one run, made by
switching one line off, and before peers were interleaved. The scheduler formed other passes each time, so differences under a tenth mean nothing.

| | sent, GB | main thread, s | the two link threads, s | context switches, thousands | seconds |
|---|---|---|---|---|---|
| **the load and 40 PageRanks, on loopback** | | | | | |
| before | 1.76 | 2.9 | | | 10.1 |
| after, twice | 1.60, 1.63 | 0.93, 0.85 | 0.82 + 0.44, 0.67 + 0.42 | | 9.9, 8.7 |
| **the night, at 300 MB/s and 2 ms** | | | | | |
| before | 2.69 | 8.6 | | 667 | 26.3 |
| after | 2.65 | 4.8 | 2.3 + 1.6 | 584 | 23.6 |
| without link threads | 2.53 | 8.3 | | 534 | 29.6 |
| without long reads | 2.69 | 5.5 | 2.5 + 1.3 | 584 | 25.6 |
| with a credit for each batch | 2.67 | 4.8 | 2.6 + 1.3 | 673 | 22.6 |
| without waking at half | 2.52 | 4.3 | 2.1 + 1.0 | 579 | 25.2 |
| **the night without padding, at 24 MB/s** | | | | | |
| before | 2.30 | 9.7 | | 533 | 37.7 |
| after | 2.18 | 4.3 | 2.5 + 1.3 | 502 | 34.5 |
| without waking at half | 2.15 | 4.4 | 2.5 + 1.6 | 529 | 37.7 |

On loopback the busiest thread went from 1.65 s a gigabyte to 0.52 and 0.58, and all of them together to 1.2 and 1.4. Behind the switch the work is shared out but is no less, probably because so small a
night is mostly barriers and small frames. All rows but "before" had the P-256 keys of the last section, which flatter the main thread by about 0.3 s. The second loopback run sent PageRank at full precision.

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
