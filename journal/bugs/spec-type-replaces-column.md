# A spec's `type` replaced a table's own column

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** A table's `type` of `card` or `wire` loaded as the spec's `payment`.

**Cause.** Nothing looked for such a column.

**Fix.** If `type` is kept, the load is refused until `--type type=text` asks for that.

**Test.** `a_type_replaces_a_tables_own_only_when_asked` in `crates/tables/tests/tables/specs.rs`.

**Cost.** A spec that means it needs that flag.

**Attempt to break it.** None yet.
