# A drained host came back once another had taken its name

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** A new host took the default name of a drained one. The drained one was restarted, joined under its spare name and took copies. With it switched off, the loss of one machine took a result.

**Cause.** The record of a drain was deleted when its name was used again. With `--name` too, the drained folder could join while its successor was down.

**Fix.** A new host takes its spare name if the first is that of a node which has left. A node that is given a drained one's name keeps that one's last stamp in its record, by which the old folder is known.

**Test.** `a_drained_host_stays_out_when_a_new_one_has_the_same_name_by_default` and `a_drained_folder_stays_out_while_its_successor_of_the_same_name_is_down` in `crates/coordinator/src/cluster/tests/certainty.rs`.

**Cost.** Such a host has a longer name.

**Attempt to break it.** None yet.
