# A glob missed accented names

**State:** mended.

**Found by** an independent test of the clients and connectors.

**How it showed.** `Z?rich` left Zürich out, and `[ÖZ]*` also loaded Århus.

**Cause.** The library matches bytes.

**Fix.** Its expression is compiled again for characters.

**Test.** `crates/tables/tests/tables/globs.rs`, `a_wildcard_stands_for_a_character_of_any_length`.

**Cost.** None.

**Attempt to break it.** An independent test of the clients tried 292 loads through `?*`, `*` and `**`, and found nothing.
