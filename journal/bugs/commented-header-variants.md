# A comment that named the ids in other places was passed over in silence

**State:** mended.

**How it showed.** `# time src dst` above rows with tabs, `#DST,SRC` and `# time source target` all loaded by position, with no warning (P61).

**Cause.** [Such a comment is refused](header-of-another-file.md) only if the rows' delimiter cuts it into exactly the columns, with the ids' exact names.

**Fix.** The last words of any other comment above the first row are looked at too, in any capitals and with the usual names of an edge's ends. If they put the ids
elsewhere, that is warned of. It is not refused, since prose can look the same.

**Test.** `a_comment_that_may_name_the_ids_in_other_places_is_warned_of` in `crates/io/tests/tables/guesses.rs`, which failed before.

**Cost.** A remark such as `# from a to b` may draw a needless warning.

**Attempt to break it.** The first cases are warned of on a cluster. Only those were tried. Names other than the ids' own and the three usual pairs are not known.
