# Overlapping, less work and less memory in the night's passes

## The problem

The tenth's batch took 316 s on 16 machines whose links gave 125 MB/s. Its links alone needed 180 s and its cores 165, so it cost nearly their sum. Passes had reserved one and a half times the memory
that they used, and core numbers took 422 supersteps. We had one node's profile of that batch, with the address of each sample.

Unless a figure says otherwise it is from one host whose load was 60 to 200 on 32 cores, where one build's seconds vary by a fifth. Nothing here has run on real machines.

## Sending while settling

A step of PageRank sent all its slots, passed its barrier, and only then settled its masters, with the links idle.

| option | verdict |
|---|---|
| Add up the local neighbours while the slots travel | [Rejected before](link-threads.md). It needs 128 bytes a master, or another rounding |
| Settle each master as soon as its slots have come | Not built. Four fifths of the slots arrive in order of target, but settling overwrites the rows that the node's own phantoms still need as bases |
| **Send the next step's slots as soon as their masters are settled, and hold what arrives** | Built. It takes the 16 bytes a master that are reserved for narrowing, and the arithmetic is untouched |

| 16 lanes, 12 steps, `lifted` at 3e7 edges on 3 nodes with capped links | before, s | after |
|---|---|---|
| 80 Mbit/s | 21.4, 19.8, 18.5, 20.5, 17.8, 16.5 | 19.2, 17.3, 16.8, 18.9, 17.1, 16.0 |
| 250 Mbit/s | 9.6, 8.3, 6.6, 7.5, 8.5, 7.5 | 8.3, 7.1, 6.4, 8.2, 8.2, 6.1 |
| 200 Mbit/s, with the cores more crowded | 11.8, 10.1, 9.8 | 11.8, 10.4, 11.3 |

The builds took turns by three runs, and these answers were not checked. The bytes are the same. **That is 8% in two series and a loss of 6% in the third, where we had hoped for a quarter.**
We had taken all terminals to be in order of their own masters. Only those of read copies are. Phantoms are in order of their *target*, so along the edges a batch of them is ready only when the last master is.
What a late node gains is that it takes in the others' batches while it still computes. Ordering phantoms by source would let four fifths of the bytes leave early, but every kernel's reads at the receiver would then be random. It was not tried.

Compact copies and betweenness still do not overlap their halves.

## Giving memory back

| | says what it needs | from |
|---|---|---|
| PageRank | in the first step of its last walk, and whenever that is narrowed | what the fullest node holds, and a sixteenth. It takes a barrier |
| betweenness | at the start of a round | the footprint of the lanes that are left, each counted by its filter's greatest share of any node |

Sixteen PageRanks that narrow to one fall from 13.0 to 4.7 MB in the tests. A pass of betweenness whose last round is full gives nothing back. Searches, components and cores give nothing back either,
and neither does a pass with edge values. **No footprint was lowered.** On `lifted` at 5e7 edges and 16 nodes, with all the memory that they asked for:

| bytes a vertex | PageRank | betweenness | cores | searches | components |
|---|---|---|---|---|---|
| granted, by the fullest node | 550 | 690 | 210 | 225 | 530 |
| containers on the average node, when they were measured | 350 | 180 | 47 | 50 | 15 |

Those leave out scratch, outputs and checkpoints. A test on a loaded host saw betweenness pass its footprint by 0.6%. A wave of a checkpoint had two of its twelve shards, where an eighth is reserved, so waves
are now rounded down. Reserving 9 bytes a vertex more was tried first, and made one of the scheduler's modelled nights miss its bound.

## Core numbers

Lanes [leap](peeling.md) only once a node has paid off its heavy supersteps at the price of a barrier. On a large node that debt lasts for hundreds of supersteps, so by our count the tenth never leapt.
The debt now fades by an eighth in each superstep. A wait for slower nodes also counts, as far as the machine's cores are idle.

The night's 26 jobs on `lifted` at 5e7 edges and 4 × 1 went from 200 supersteps to 148, and from 5.4 core-seconds to 6.1, in one run each. The two rules were not timed apart.

## The profile's hot instructions

| share of the real batch | where it waited | change |
|---|---|---|
| 8.7% | betweenness's sieve | Its first two stages are in AVX-512 again. On the real machines over half was the third stage's random read of a mask, which is unchanged |
| 2.7% | finding the lanes of mirrors, one member at a time | 32 mirrors' members are loaded together |
| 2.1% and 1.7% | a search's single signals, and its terminals' masks | Both are fetched ahead |
| 3.3% of PageRank, in one build | a `map` over a master's degrees that was not inlined | One load |
| 14% of a lone source | its sum, whose mask the compiler had turned back into a branch | A product with no comparison |

The second to fourth were not timed by themselves. A random read from 150 MB costs 10 ns here with prefetching and 14.5 without, so what is left is the number of such reads.

One source of betweenness may cost a tenth more than in 32410fc1. These are its processor times over that build's, as medians of three turns of five jobs. **Three of the four still miss.**

| | payments, 2e7, 1 × 4 | 8 × 1 | R-MAT, 3e7, 1 × 4 | 8 × 1 |
|---|---|---|---|---|
| before | 1.41 | 1.35 | 1.03 | 1.31 |
| with the sieve and the sum | 1.13 | 1.29 | 0.90 | 1.15 |

It still reads 1.6 times the entries, because pushing now needs a sort and so is chosen less often.

### A lone source, again

**That guess about pushing was wrong.** With a pushed entry costing 5, 2.5 or 1 pulled ones, payments on 8 × 1 took 1.20, 1.24 and 1.20 times as long: in the heavy steps both parties weigh about the same.
The profile of that shape had these instead, which were changed together and not timed apart.

| share | where | change |
|---|---|---|
| not separable | Two of the three sweeps of all message slots were for the targets to ask, when 2% and 0.1% of the edges were unseen | Few targets go from their own rows to their slots, as few senders do |
| 3.7% | Listing terminals one at a time, with the chunk's counters in memory | The counters stay in registers |
| 3.7% | Merging the terminals' links with the others, where each choice waits for the last | It works from both ends |
| 3% | Testing the lanes of a lone sender, which always match | No test |
| 1% | Filling a row for each link before the sums | Only for each row |

The three builds' clusters ran side by side and took turns at the same 24 sources, after 8 to warm up. All 32 answers of the last build equalled the reference in each shape.

| processor time over 32410fc1's | payments, 2e7, 1 × 4 | 8 × 1 | R-MAT, 3e7, 1 × 4 | 8 × 1 |
|---|---|---|---|---|
| before | 1.11 | 1.21 | 1.10 | 1.14 |
| now | 1.09 | 1.10 | 1.05 | 1.02 |

The first line repeated to within 0.03, so **payments are at the limit of 1.1, and not safely below it.** Under `--no-sharing` a job also builds the index of ids anew, which is about 3%.

## What stands in the way

- **Bytes.** PageRank sends 18 bits a value where an ideal code within its bound would send 15, and is three fifths of the batch's bytes. Only fewer message slots would change that.
- **Several nodes cost 2.3 times one** on `lifted` at 5e7 edges: 78 core-seconds on 16 against 34. Core numbers cost four times, and no function has over a sixth of any algorithm.
- Betweenness takes as many supersteps as before. A round that is given up is now logged.
