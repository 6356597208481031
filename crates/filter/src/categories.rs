//! Stops an expression from putting ordered categories, such as `low`, `medium` and `high`, in the order of their letters.
//! A file says that they have an order, but not always which.

use phantom_format::columns::Field;

use crate::error::Error;
use crate::expression::{Expression, Function, Operation};
use crate::operand::Operand;

/// Fails if any of some `parts`, which are to be put in order, may give the value of such a column.
pub fn refuse_order(parts: &[Expression], fields: &[Field]) -> Result<(), Error> {
    parts.iter().try_for_each(|part| match part {
        Expression::Operand(Operand::Column(name)) if fields.iter().any(|it| it.is_ordered && it.name == *name) => {
            Err(Error(format!(
                "`{name:.200}` has ordered categories, which as text would be compared letter by letter; list those that you \
                 mean with IN (...), or load their codes as integers"
            )))
        }
        Expression::Operation(Operation::Compute(Function::Coalesce | Function::Case), parts) => {
            refuse_order(parts, fields)
        }
        _ => Ok(()),
    })
}
