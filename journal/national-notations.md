# Named zones, national notations and warehouses' side files

## The problem

Made-up exports in the style of Trino, Redshift, Athena, pandas and a German spreadsheet were refused, and no flag helped. Only rewriting the files did.

## Choices

| input | chosen | rejected |
|---|---|---|
| `10:00 Europe/Berlin` | A time, with no flag. One that clocks skip or repeat is no time | Taking the earlier or later instant, which can swap two payments. Abbreviations: `chrono-tz` gives `CET` summer time, and `CST` is several zones |
| `1.234,5` and `31.01.2026` | `--decimal-comma` and `--date-order`. A field is spelled plainly before it is sampled or parsed, so the rules on lost digits and codes hold unchanged | Guessing from the samples: a file of the first twelve days of a month fits both orders. Applying the flags only under `--type`: an untyped `1.200` would silently stay 1.2 |
| `1.5` under `--decimal-comma` | No number | Reading it as it stands: `1.250` in the same English column would become 1250 in silence |
| ids under those flags | As they stand. The file is sampled again once its header shows where they are | One pass: `192.168.100.200` would be sampled as an integer |
| Redshift's manifest | Passed over if it lists just the parts that are there, else the folder is refused | Always passing over it, which loads the stale parts of a larger, earlier unload |
| a job's `2.0` | The integer, up to 15 digits, in `parse_job` | Doing it where a batch file is read, which was the first try: the coordinator parses each stored line again |
| one word among a few numbers or times | The column is text, and a warning quotes the word | Refusing: a column of house numbers has such words. Numbers with fewer than one word in ten were refused already |

Nothing here was timed, and no real warehouse was run.
