# Three errors told a user what is closed, and some names closed nothing

**State:** mended. **Found by** an independent test of access.

**How it showed.** A load that met a closed port showed the password in `AWS_ENDPOINT_URL`. A misspelt edge column in an `aggregate` that reads a result listed the closed columns. `ROOT/[old]/../../x` was
refused in one way if `x` existed, and in another if not. `--except STRASSE` left `straße` open.

**Cause.** The S3 client's error quotes its URL. That aggregate was bound only on a node, which knows no grants. A missing path was judged as a glob, by the folder that it starts in. Names were only put in lower case.

**Fix.** Errors from S3 lose what stands before a URL's host. The leader checks the edge columns of every measure. As much of a glob as exists must lie in a root. Names are compared through their capitals.

**Test.** `no_error_shows_the_password_of_the_endpoint`, `an_edge_column_that_is_excepted_is_left_out_of_rows_and_cannot_pick_them`, `no_path_or_link_leads_out_of_a_root` and
`a_column_is_closed_by_its_name_in_the_capitals_of_any_language`.

**Cost.** `--except` of one of two columns that have the same capitals closes both.

**Attempt to break it.** None yet.
