# Ordinary exports of warehouses loaded as another graph

**State:** mended, but for whole amounts beyond an int64 in Delta and Iceberg, which are refused.

**Found by** a review that wrote each warehouse's default export from its manual.

| how it showed | fix | not chosen |
|---|---|---|
| Rows that end in byte 28 loaded as one edge | A file of one line is refused if a field without quotes has a control character | A flag for the end of a row. Splits are found by line breaks |
| Snowflake's `_NULL_/` was passed over | It is a partition. Other `_` folders are surveyed as `_b.csv` is, apart from writers' drafts and logs | Loading them all, since Spark does not |
| A renamed time column left a day's rows on no path | Refused if the file that lacks it has a column that is never beside it | Refusing every file that lacks a kept column. A column that was added later is common, and its NULLs are right |
| A `DECIMAL(38,0)` beyond an int64 was refused with advice to use text, which is ordered by letters | It is a decimal if the footer's statistics show such a value. Text of 19 digits and more is not misordered in silence. `--type` reads Parquet strings as floats | Making all of them decimals. Snowflake writes every integer so, and times and keys must stay integers |
| `CORP\\ann` without quotes was another vertex than `CORP\ann` | A field whose backslashes all come in pairs needs `--escape` | Doubting every pair, which would refuse `\\host\share` |
| 20260228 and 20260301 were 73 apart in a `window` | `--type` reads ISO 8601's basic form, and a window on integers that all spell dates fails its job | Inferring dates from eight digits, which would change the type of columns that load today |
| Under `--id acct`, a job's `id` meant `acct` though the table had an `id` | That job is refused, unless the load had `--type id=text` | Refusing the load, since most jobs never name `id` |

A snapshot that an earlier release loaded does not record that it left an `id` out, so its jobs are not refused.

**Tests.** `python/tests/test_warehouse_exports.py`.

**Cost.** One search for a backslash in each run of text. The statistics of a footer are decoded if it has such a decimal. None was timed.
