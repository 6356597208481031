//! Text of an edge that is compared with text at one of its ends. That travels as a hash, so this is hashed in the same way.

use phantom_format::columns::Field;
use phantom_format::jobs::End;

use crate::bind::{Test, bind};
use crate::computed::{Computed, union};
use crate::error::Error;
use crate::expression::{Expression, Operation};
use crate::formula::{Formula, Rows};
use crate::operand::Operand;
use crate::terms::{self, Term};

/// One side of such a comparison.
pub struct EdgeText {
    /// Its place in records of its own, as if it were at the end that it is not compared with.
    pub term: Term,
    formula: Formula<Test>,
    /// The number of the term that it is compared with.
    against: usize,
}

/// The same expression with a column in place of each such text, which it adds to those `found`.
pub fn cut(
    expression: &Expression,
    terms: &[Term],
    fields: &[Field],
    found: &mut Vec<EdgeText>,
) -> Expression {
    let Expression::Operation(operation, parts) = expression else { return expression.clone() };
    let mut parts = Vec::from_iter(parts.iter().map(|part| cut(part, terms, fields, found)));
    if matches!(operation, Operation::Compare(operator) if !operator.orders()) {
        for side in 0..2 {
            let is_padded = |name: &&str| fields.iter().any(|field| field.name == *name && field.is_padded);
            if let Some(against) = terms::text_named(&parts[1 - side], terms)
                && !parts[side].columns().iter().any(is_padded)
                && let Ok(formula) = Formula::bind(&parts[side], fields, bind)
                && formula.of_type.is_string()
            {
                let name = format!("Edge {}\0", found.len());
                let end = End::BOTH[1 - terms[against].end as usize];
                parts[side] = Expression::Operand(Operand::Column(name.clone()));
                let term = Term { name, end, position: 0, offset: 1, of_type: formula.of_type };
                found.push(EdgeText { term, formula, against });
            }
        }
    }
    Expression::Operation(operation.clone(), parts)
}

impl EdgeText {
    /// Its hashes for the `edges` of a chunk, given the `records` of the `terms`.
    pub fn compute(
        &self,
        chunk: &impl Rows<Test>,
        edges: usize,
        terms: &[Term],
        records: [&[u64]; 2],
    ) -> Result<Computed, Error> {
        let texts = self.formula.compute(chunk)?;
        let mut own = vec![[0; 3]; edges];
        for (row, [flags, words @ ..]) in own.iter_mut().enumerate() {
            terms::pack(&texts, row, 0, flags, words);
        }
        let own = own.as_flattened();
        let records = End::BOTH
            .map(|end| if end as usize == self.term.end as usize { own } else { records[end as usize] });
        let hashes = self.term.unpack(own, edges);
        let respelled = self.term.respelled(&terms[self.against], records, edges);
        Ok(Computed { overflowed: union(hashes.overflowed.as_ref(), respelled.as_ref()), ..hashes })
    }
}
