//! The shortcuts that are taken for plain rows change nothing.

use proptest::prelude::*;

use crate::guesses::vertices;
use crate::{Files, rows, told};

/// Fields of every shape that the two ways of cutting rows might take differently.
const FIELD: &str = "[1-9][0-9]{0,17}|[1-9][0-9]{0,9}|-?[0-9]{1,19}|[a-c]{0,3}|\"[a1,; ]{0,4}\"|[1 \t\"\\\\#:/.]{1,3}|src|-?[0-9]{1,2}[.][0-9]{0,15}|NULL|null|[(]null[)]|<NA>|NaT|None|nan|n/a|#REF!|[uU]ndefined|-{1,12}|é|\\\\N|\u{feff}7";

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    /// Lines that end in CR alone are never cut many at a time.
    #[test]
    fn rows_that_are_cut_many_at_a_time_are_those_that_are_cut_one_by_one(
        numbers in prop::collection::vec("[1-9][0-9]{0,17}|[1-9][0-9]{0,5}", 120),
        oddities in prop::collection::vec((0..120usize, FIELD), 0..4),
        delimiter in "[,\t ]",
        line_end in "\r?\n",
        flags in "(--string-ids |--escape=\\\\ |--quote= |--comment=# |--null=1 |--header |--type=dst=text ){0,3}",
    ) {
        let mut fields = numbers;
        oddities.into_iter().for_each(|(number, field)| fields[number] = field);
        let read = |line_end: &str| {
            let lines = fields.chunks(3).map(|row| row.join(&delimiter) + line_end);
            let text = ["src", "dst", "id"].join(&delimiter) + line_end + &String::from_iter(lines);
            let files = Files::new(&[("e", text.as_bytes()), ("v", text.as_bytes())]);
            // A message starts with a path, and a field or a message may quote the end of a line.
            let alike = |text: String| text.replace(&files.path(""), "").replace(line_end, "\n");
            let place = |error: String| alike(error).split(':').next().map(str::to_owned);
            let rows = rows(&told(files.input(), &flags)).map_err(|error| place(error.to_string()));
            rows.map(|rows| Vec::from_iter(rows.into_iter().map(alike)))
        };
        // Before CR LF, an escape makes text of the CR alone.
        prop_assume!(!(line_end.len() == 2 && fields.iter().any(|field| field.ends_with('\\'))));
        prop_assert_eq!(read(&line_end), read("\r"));
    }

    #[test]
    fn a_short_number_is_the_float_that_is_nearest(numbers in prop::collection::vec("-?(0|[1-9][0-9]{0,6})[.][0-9]{0,8}", 40)) {
        let lines = numbers.iter().map(|number| format!("1,{number}\n"));
        let expected = Vec::from_iter(numbers.iter().map(|number| format!("1 {:?}", number.parse::<f64>().unwrap())));
        prop_assert_eq!(rows(&vertices(format!("id,x\n{}", String::from_iter(lines))).input()).unwrap(), expected);
    }
}
