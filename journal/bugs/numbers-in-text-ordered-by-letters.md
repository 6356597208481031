# Plain numbers and ordered categories were put in the order of their letters

**State:** mended.

**Found by** independent tests of the connectors and of the clients.

**How it showed.** On prices that Parquet held as strings, `amount >= '1000.00'` kept `950.00`. On an ordered pandas `Categorical` or a Polars `Enum`, `band >= 'medium'` dropped `high` and `critical`.

**Cause.** The check on text excused two plain numbers as codes, unless one had 19 digits. Nothing read the flag by which a file says that its categories have an order.

**Fix.** The excuse and its exception are gone: a comparison fails wherever letters and sizes disagree. Only string ids are left alone, since results list them by their letters too. `--type COLUMN=decimal` reads such strings exactly.
Ordered categories cannot be put in order. pandas keeps their order only in a row group's dictionary, which other writers need not fill, so it is not used.

**Test.** `crates/filter/tests/filter/formats.rs`, and `python/tests/test_amounts.py`.

**Cost.** A range of codes of different lengths, such as `zip < '5'`, now fails, and needs `starts_with`. So does ordering two used results' string ids that are numbers.
