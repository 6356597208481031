# A user could forge the owner of an export folder

**State:** mended.

**How it showed.** A user exported to `ROOT/night/.owner-analyst`. The analyst's export to `ROOT/night` then succeeded, and the
first user replaced its table.

**Cause.** Any entry of that name passed for the owner's mark, and a destination could have such a name in it.

**Fix.** The mark must be a regular file, and no destination may have a name that begins with `.owner-`.

**Test.** `tests/api/access.rs`, `a_user_can_neither_remove_nor_forge_what_another_has_exported`. With 9fc7536 the forging export
succeeded. `crates/io/src/tables/owners.rs`, `a_folder_does_not_pass_for_the_mark_of_an_owner`, covers a folder that is there
already. The reproduction says `held`.

**Cost.** None known.

**Attempt to break it.** A job's name cannot begin with a dot, so it cannot forge the mark either. The reproduction still says
`held`.
