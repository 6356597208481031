# Ids of several columns

## The problem

AMLworld, the usual public data for this field, names an account by a bank and a number, and its header calls two columns `Account`. It could not be loaded without rewriting it.

## Options

| option | why not, or what it cost |
|---|---|
| An expression for ids, such as `bank \|\| ':' \|\| account` | The filter's language has no text functions, and nothing would stop `a:b` and `c` from meeting `a` and `b:c` |
| Any number of id columns throughout the readers | Some forty places count on one or two, among them the rules that find a header |
| **The last column stays the id, and the others are read as further fields and put before it** | Chosen. Headers, samples and Parquet pages are handled as before |

The columns at one place from the end are judged together, so one `--type` makes `010` in the payments and `10` in the accounts one bank. Without it they differ, as ids do everywhere.

A repeated name in a header is still refused, unless the load asks for `Account.1`. Numbering repeats unasked would have let `--src Account` pick one of two columns silently.

A list is parted at commas, with no quoting. A load that fails so is planned again with the whole name, so a column called `a,b` works as it did.

## What it costs

A CSV of 5e6 payments among 5e5 accounts was loaded three times in each way, in turn, on two nodes of a debug build. With the ids already joined it took 5.1 to 5.3 core-seconds, and with two columns for each end 6.0 to 6.3.

## A wrong guess

The first version matched the leading columns only in their exact capitals, and did not find a header whose `ACCOUNT` was repeated. Saving a sample in 62 ways showed that.
