# A command whose answer could not be written exited with 0

**State:** mended.

**How it showed.** `result --top`, `jobs` and `token issue` succeeded with their output sent to a full disk.

**Cause.** Every error of writing was ignored, for the sake of readers such as `head`.

**Fix.** Only a broken pipe is ignored. Any other error fails the command, which says that it took effect.

**Test.** `a_command_whose_answer_cannot_be_written_fails_unless_its_reader_has_left` in `tests/cluster/commands.rs`, which fails
without the fix. The reproduction says `held`.

**Cost.** None known.

**Attempt to break it.** `status`, `graphs`, `jobs`, `result`, `report`, `token issue`, `estimate` and `submit --wait` all failed
with their output sent to `/dev/full`. No command writes to stdout in another way. `--help` and `--version`, which the argument
parser prints, still exit with 0.
