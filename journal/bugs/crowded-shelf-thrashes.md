# On nearly full disks, a download with columns takes minutes and holds up others

**State:** open. **Found by** an independent attempt to break the mends.

**How it shows.** Six nodes had string ids, and disks with 34 MiB used and 16 free. `result --with` three columns took 59 s, and over 150 through relays, where it had taken 6. A plain download beside it took almost as long. The answers were right.
It came with [the bound on the shelf](wide-columns-outgrow-scratch.md), which was kept, since before it such work could fill the memory or never end.

**Cause.** By reading: names, ids and columns share the shelf and push each other off. A download pins nothing between two chunks, and a relay repeats both of its hops for each miss.

**The fix to try.** Keep a download's columns pinned for a few seconds after each chunk. Refusing names while the shelf is crowded would also do, but the client would then hold every id.

**Test.** None yet.
