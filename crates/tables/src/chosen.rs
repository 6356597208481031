//! The types that a user may give a column.

use phantom_format::columns::Kind;
use phantom_format::columns::decimal::{Precision, USUAL_DIGITS};

use crate::Input;

impl Input {
    /// Gives a `column` the type with this `name`: that of a [`Kind`], `decimal`, or one such as `decimal(18,2)`.
    pub fn choose_type(&mut self, column: String, name: &str) -> Result<(), String> {
        let kind = match name.strip_prefix("decimal") {
            None => name.parse().map_err(|error| format!("column {column}: {error}, decimal"))?,
            Some(size) => {
                let wrong = || {
                    format!(
                        "column {column}: write decimal, or decimal(18,2) with up to {USUAL_DIGITS} digits"
                    )
                };
                let precision = (!size.is_empty()).then(|| precision(size).ok_or_else(wrong)).transpose()?;
                self.decimals.insert(column.clone(), precision);
                Kind::Float
            }
        };
        self.types.insert(column, kind);
        Ok(())
    }
}

/// `(18,2)` as those two numbers.
fn precision(text: &str) -> Option<Precision> {
    let (digits, places) = text.trim_start().strip_prefix('(')?.strip_suffix(')')?.split_once(',')?;
    let [digits, places] = [digits.trim().parse::<u8>().ok()?, places.trim().parse().ok()?];
    (places.max(1)..=USUAL_DIGITS as u8).contains(&digits).then_some([digits, places])
}
