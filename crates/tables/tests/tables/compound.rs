//! Ids that are made of several columns, and headers that repeat a name.

use std::sync::Arc;

use arrow_array::{Float64Array, StringArray};
use phantom_format::columns::Kind;
use phantom_tables::{Input, SpecTable};

use crate::parquet::{ints, write};
use crate::{Files, assert_refused, rows, rows_of, told};

const PAYMENTS: &[u8] = b"Timestamp,From Bank,Account,To Bank,Account,Amount
2022/09/01 00:20,010,8000EBD30,010,800E12340,3.5
2022/09/01 00:21,03208,8000EBD30,001,800123450,4.5
";

fn by_bank(input: Input) -> Input {
    Input { src: Some("From Bank,Account".into()), dst: Some("To Bank,Account.1".into()), ..input }
}

#[test]
fn one_number_at_two_banks_is_two_accounts() {
    let files = Files::new(&[("e", PAYMENTS)]);
    let input = by_bank(files.input());
    let expected = ["'010:8000EBD30' '010:800E12340'", "'03208:8000EBD30' '001:800123450'"];
    assert_eq!(rows(&input).unwrap(), expected);
    let in_capitals = Files::new(&[("e", &PAYMENTS.to_ascii_uppercase())]);
    assert_eq!(rows(&by_bank(in_capitals.input())).unwrap(), expected);

    let edge_columns = vec!["To Bank".into(), "Amount".into()];
    let edge_filter = Some("\"From Bank\" <> '010'".into());
    let chosen = Input { edge_columns, edge_filter, undirected: true, ..input };
    let expected =
        ["'03208:8000EBD30' '001:800123450' '001' 4.5", "'001:800123450' '03208:8000EBD30' '001' 4.5"];
    assert_eq!(rows(&chosen).unwrap(), expected);
}

#[test]
fn a_repeated_name_is_refused_with_the_way_to_name_the_second() {
    let files = Files::new(&[("e", PAYMENTS)]);
    assert_refused(&told(files.input(), "--header"), "Account.1");
    assert_refused(&told(files.input(), "--src=Account --dst=Account"), "Account.1");
    let plain = told(files.input(), "--src=Account --dst=Account.1 --string-ids");
    assert_eq!(rows(&plain).unwrap(), ["'8000EBD30' '800E12340'", "'8000EBD30' '800123450'"]);
    // Either might be meant.
    let files = Files::new(&[("e", b"a,a,a.1\nx,y,z\n")]);
    assert_refused(&told(files.input(), "--src=a --dst=a.1"), "two columns");
}

#[test]
fn a_bank_that_is_typed_as_an_integer_matches_in_every_table_and_format() {
    let accounts =
        |banks| write(vec![("bank", banks), ("number", Arc::new(StringArray::from(vec!["8000EBD30"])))]);
    for accounts in [
        b"bank,number\n10,8000EBD30\n".to_vec(),
        accounts(ints([10])),
        accounts(Arc::new(Float64Array::from(vec![10.0]))),
    ] {
        let files = Files::new(&[("e", PAYMENTS), ("v", &accounts)]);
        let mut input = Input { id: Some("bank,number".into()), ..by_bank(files.input()) };
        assert!(rows(&input).unwrap()[2].starts_with("'10:8000EBD30' 10"));
        input.types.insert("From Bank".into(), Kind::Int);
        // The bank is still read if no job wants it as a property.
        let mut plan = input.plan().unwrap();
        plan.keep_columns(|_| false);
        let expected = ["'10:8000EBD30' '10:800E12340'", "'3208:8000EBD30' '1:800123450'", "'10:8000EBD30'"];
        assert_eq!(rows_of(&plan).unwrap(), expected);
    }
}

#[test]
fn a_part_may_come_from_a_folder_and_follows_a_prefix() {
    let files = Files::new(&[("e/bank=7/a.csv", b"account,shop\n1,2\n")]);
    let ids = vec![(Some("bank,account".into()), Some("iban/".into())), (Some("shop".into()), None)];
    let spec = vec![SpecTable { paths: vec![files.path("e")], ids, ..SpecTable::default() }];
    assert_eq!(rows(&Input { spec, ..Input::default() }).unwrap(), ["'iban/7:1' '2'"]);
}

#[test]
fn no_two_accounts_become_one_and_no_part_may_be_missing() {
    let reading = |files: &Files| told(files.input(), "--src=bank,src");
    assert_refused(&reading(&Files::new(&[("e", b"bank,src,dst\na:b,c,x\na,b:c,x\n")])), "colon");
    assert_refused(&reading(&Files::new(&[("e", b"bnk,src,dst\na,b,c\n")])), "no column `bank`");
    let some_lack_it = Files::new(&[("e/1.csv", b"bank,src,dst\na,b,c\n"), ("e/2.csv", b"src,dst\nb,c\n")]);
    assert_refused(&reading(&some_lack_it), "`bank` is missing");
    let files = Files::new(&[("e", b"bank,src,dst\n,b,c\na,b,c\n")]);
    assert_refused(&reading(&files), "`bank` is missing");
    let without = Input { edge_filter: Some("bank IS NOT NULL".into()), ..reading(&files) };
    assert_eq!(rows(&without).unwrap(), ["'a:b' 'c'"]);
}

#[test]
fn a_column_with_a_comma_in_its_name_is_still_one() {
    let files = Files::new(&[("e", b"\"a,b\",dst\n1,2\n")]);
    assert_eq!(rows(&told(files.input(), "--src=a,b")).unwrap(), ["1 2"]);
}

#[test]
fn rows_that_were_read_with_other_parts_are_not_reused() {
    let files = Files::new(&[("e", b"a,b,src,dst\nx,y,u,v\n")]);
    let identity = |flags| {
        let plan = told(files.input(), flags).plan().unwrap();
        (serde_json::to_string(&plan.identity()).unwrap(), plan.origins_like(&[])[0].identity)
    };
    let first = identity("--src=a,src");
    for flags in ["--src=b,src", "--dst=a,dst", "--src=a,b,src"] {
        assert!(identity(flags).0 != first.0 && identity(flags).1 != first.1, "{flags}");
    }
}
