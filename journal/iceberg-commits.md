# Which of an Iceberg table's files of metadata is current

## The problem

A writer writes `00007-UUID.metadata.json`, and then commits it by changing a row of the catalogue. Phantom took the file with the highest number, so it
loaded rows that were never committed. But users give a table's folder, and an ordinary table has nothing there that names its current file.

## What pyiceberg 0.12 leaves

Each case is in `python/tests/test_iceberg_commits.py`, with real writers on SQLite that are interrupted between the two steps.

| what happened | the folder has | ed4ce26a | now, with the catalogue near |
|---|---|---|---|
| A writer died before its commit | exactly what a commit leaves | **wrong** | refused |
| and another then committed | two sound files of one number | refused | right |
| and a third after that | a log that names the winner | right | right |
| A commit was rejected | a last file without its list of manifests | an obscure error | right |
| A writer died within its file | half a file | an obscure error | right |
| A writer lost a race and tried again | a log that names the winner | right | right |
| A writer lost a race and gave up | two files of one number, of which one has its list | refused | right |
| Rollbacks, branches, staged snapshots | ordinary commits | right | right |
| `create_table_if_not_exists` | one more file numbered 0, each time | refused for good | right |
| Dropped and created again | two table ids | **wrong** if old metadata is deleted | right |
| Registered at an earlier file, and written to | a newer file with a lower number | **wrong** | right |
| A writer without a catalogue died | a draft named by a UUID | **wrong** if that begins with eight digits | right |

With no catalogue or hint near, each is refused, apart from the last.

## Options

| | why not, or why |
|---|---|
| Take a single sound head, with a warning | That was done up to 2c3c7b0a. It [loaded a dead writer's rows](bugs/iceberg-uncommitted-rows-load.md), and a sound table drew the same warning |
| Take the last file that another was built on | Always committed, and always one commit old |
| Go by the files' times | A commit changes nothing in the folder |
| A flag that names a catalogue | The cluster would need clients and credentials for REST, Glue, Hive and each SQL server. The metadata's path says the same, and every catalogue's own client prints it |
| **Weigh the folder, its version hint and any SQLite catalogue near it, and refuse what none confirms** | It is the only way never to load uncommitted rows. Those whose catalogue is a service must give the metadata's path |

A catalogue that was merely found is not believed against a sound later file. The first design did believe it, which loads the right rows after a crash. But a nightly
backup of the catalogue in the warehouse looks the same, and would have given yesterday's table every night. So a pointer proves a commit, and never the lack of one.

A missing list of manifests alone does not make the earlier file current either, since a table that is half copied looks like that.

Three processes appended to one table at once, and a quarter of their commits died after the metadata. Of 60 loads meanwhile, 54 gave a committed table and 6 were refused.

Each file names up to a hundred before it, so about one in a hundred is read, and every file that failed.

## What cannot be decided

A catalogue or a hint that is out of date looks current if the table has been dropped or set back in another catalogue, or if its later metadata goes to another
folder. What is loaded then was committed, but is no longer current. The metadata's path avoids the question.
