//! A `char(n)` is padded with spaces. As in Spark, they do not count where it is compared with a literal or another `char(n)`.
//! Beside any other text, or inside a `coalesce`, it is text with its spaces.

use phantom_format::columns::{Column, Field};

use crate::operand::{Literal, Operand};

/// The columns among some `operands`, if there are any and each is padded.
pub fn columns_among(operands: &[&Operand], fields: &[Field]) -> Option<Vec<String>> {
    let name =
        |operand: &&Operand| if let Operand::Column(name) = operand { Some(name.clone()) } else { None };
    let names = Vec::from_iter(operands.iter().filter_map(name));
    (!names.is_empty() && names.iter().all(|name| is_padded(name, fields))).then_some(names)
}

pub fn is_padded(name: &str, fields: &[Field]) -> bool {
    fields.iter().any(|field| field.is_padded && field.name == name)
}

pub fn trimmed_operand(operand: &Operand) -> Operand {
    match operand {
        Operand::Literal(Literal::Text(text)) => Operand::Literal(Literal::Text(trimmed(text).to_owned())),
        other => other.clone(),
    }
}

/// A `column` without the spaces at the end of its text.
pub fn trimmed_column(column: &Column) -> Column {
    match column {
        Column::Text(texts) => Column::Text(texts.iter().map(|text| text.map(trimmed)).collect()),
        other => other.clone(),
    }
}

fn trimmed(text: &str) -> &str {
    text.trim_end_matches(' ')
}
