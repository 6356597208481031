# Tracing an update and adding an algorithm, from the documents alone

The engine's API and its words had just been redone so that someone from the field could read them. To find out whether they
could, a reader who had not written the code, and who knew Pregel, Ligra and Gluon, started from the README with two tasks.

**Trace one PageRank update from one node to another.** It succeeded. Each module's opening comment led to the next.

**Add strongly connected components by the guide.** It took 139 lines on the public API and no change to the engine. It
compiled and passed `cargo test -p phantom-algorithms` at the first run, on every layout and from every checkpoint. But the
reader had by then read much of the engine for the first task, and knew from there four things that the guide left out.

| stumble | mend |
|---|---|
| The code map named eight crates that no longer exist, and neither `format` nor `io` | The map follows the tree |
| The life of an update named no file from the batch to the inbox, and skipped from the scheduler to the kernel | Each step names its file |
| *Terminal*, *proxy*, *member*, *side*, *flow*, *rank*, *census* and *address* are in most of the kernels, and were defined only in `layout` | They are among the architecture's words |
| *Task*, *batch* and *hub* each mean two things | The architecture says so. They were not renamed: each is the usual word in its layer |
| *Wave*, *home*, *owners*, and labels that are *told* and *heard* | Gang, location, ranks, ghost labels |
| The guide listed three of the seven places where an algorithm goes, and promised that Python would just work | A table of all seven, with the test for each |
| It did not say that a message equal to `NOTHING` is no message. Colour 0 in a `Max` would have been lost silently | It does |
| Nor that `send_to` before `alone` stops jobs from sharing any superstep, that `restrict` is for good, or that a `while` loop is not rehearsed | It does |
| Changes had been added to the changelog at the end of the file, under the last release, and then features under *Fixed* | They are in their sections |
| Older journal entries use words that the code no longer has | [A glossary](README.md#words-that-have-changed) |

## What `scc` chose

Colouring needs each vertex to ignore successors of another colour, and a mailbox merges before the vertex sees anything. It
turned out not to matter: colours only fall along an edge, so `Max` delivers a vertex's own colour whenever any successor has it.

Colours that are ids would name the components for nothing. But on a chain of components whose ids rise, each round would then
take one component and cross the whole chain. Colours are therefore scrambled addresses, and naming costs two more supersteps a round.
A test holds a chain of 200 triangles under 1,000 supersteps. Trimming still takes a superstep for each hop of a path.
