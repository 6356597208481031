//! Measures how deeply a file's schema is nested, before the `parquet` crate reads it.
//!
//! A footer lists its schema's elements depth first, each with its number of children. The crate builds the tree by
//! recursion, and a stack overflow ends the process where a panic could be contained.

use polars_parquet_format::thrift::protocol::{TCompactInputProtocol, TInputProtocol, TType};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// A list or a map takes two levels.
const DEEPEST: usize = 64;

/// The ids of Thrift fields, first in the footer and then in an element of its schema.
const VERSION: i16 = 1;
const SCHEMA: i16 = 2;
const NAME: i16 = 4;
const CHILDREN: i16 = 5;
const LOGICAL_TYPE: i16 = 10;

/// Fails unless the footer begins as every writer's does, with a version and a schema of moderate depth.
pub fn check(footer: &[u8]) -> Result<()> {
    let mut input = TCompactInputProtocol::new(footer, 16 * footer.len());
    input.read_struct_begin()?;
    expect_field(&mut input, VERSION)?;
    input.read_i32()?;
    expect_field(&mut input, SCHEMA)?;
    // For each group that encloses the next element, how many of its children are still to come.
    let mut open = Vec::<i32>::new();
    for _ in 0..input.read_list_begin()?.size {
        if let Some(left) = open.last_mut() {
            *left -= 1;
        }
        open.push(children_of_next(&mut input)?);
        if open.len() > DEEPEST {
            return Err(format!("its schema is nested more than {DEEPEST} deep").into());
        }
        while open.pop_if(|left| *left <= 0).is_some() {}
    }
    Ok(())
}

fn expect_field(input: &mut impl TInputProtocol, id: i16) -> Result<()> {
    if input.read_field_begin()?.id == Some(id) { Ok(()) } else { Err("its schema is out of place".into()) }
}

/// Reads one element of the schema, and returns its number of children.
fn children_of_next(input: &mut impl TInputProtocol) -> Result<i32> {
    let mut children = 0;
    input.read_struct_begin()?;
    loop {
        let field = input.read_field_begin()?;
        // The crate reads a field that it knows whatever its type is said to be, and must see what is seen here.
        match (field.id, field.field_type) {
            (_, TType::Stop) => break,
            (Some(CHILDREN), TType::I32) => children = input.read_i32()?,
            (Some(NAME), TType::String) | (Some(LOGICAL_TYPE), TType::Struct) => {
                input.skip(field.field_type)?
            }
            (Some(id), TType::I32) if id != NAME && id != LOGICAL_TYPE => input.skip(TType::I32)?,
            (Some(id), other) if id > LOGICAL_TYPE => input.skip(other)?,
            _ => return Err("a field of its schema has the wrong type".into()),
        }
    }
    input.read_struct_end()?;
    Ok(children)
}
