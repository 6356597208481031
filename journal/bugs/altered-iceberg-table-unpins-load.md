# A load lost its pinned versions if an Iceberg table's schema was newer than its snapshot

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** The leader restarted during a load, which then read a later version of its Delta table. The accounts were an Iceberg table whose last change had added a column.

**Cause.** Only the snapshot's id was pinned, and a named snapshot is read with the schema that it was written with. The plan then differed, so all tables were surveyed afresh.

**Fix.** The schema's id is pinned too, if it is not the snapshot's own. Taking the current schema for every pinned snapshot was not chosen, since it fails if a column is added during the load.
`@V` still gives the snapshot's own schema, as Iceberg's time travel does.

**Test.** `a_pinned_iceberg_table_keeps_the_schema_with_which_it_was_planned`.

**Cost.** None.
