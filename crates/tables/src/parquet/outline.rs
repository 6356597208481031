//! Measures a footer before the `parquet` crate reads it, since the crate sets no limit to what a footer may cost.
//!
//! A footer lists its schema's elements depth first, each with its number of children. The crate builds the tree by
//! recursion, and a stack overflow ends the process where a panic could be contained. It also gives each column its own
//! copy of the names above it, and some hundred bytes in each row group.

use std::cell::Cell;
use std::io::{self, Read};
use std::rc::Rc;

use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};
use phantom_runtime::varint;
use polars_parquet_format::thrift::protocol::{TCompactInputProtocol, TInputProtocol, TType};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// A list or a map takes two levels.
const DEEPEST: usize = 64;
/// About what an element of a schema takes in all its parsed forms, apart from names.
const ELEMENT_BYTES: usize = 768;
/// How many of those forms hold an element's name.
const NAME_COPIES: usize = 4;
/// The most pairs of a key and a value that a footer may have.
const MOST_PAIRS: usize = 1 << 16;

/// The ids of Thrift fields: first in the footer, then in an element of its schema, and then in a row group.
const VERSION: i16 = 1;
const SCHEMA: i16 = 2;
const ROWS: i16 = 3;
const GROUPS: i16 = 4;
const PAIRS: i16 = 5;
const NAME: i16 = 4;
const CHILDREN: i16 = 5;
const LOGICAL_TYPE: i16 = 10;
const CHUNKS: i16 = 1;
const GROUP_BYTES: i16 = 2;
/// Those in a pair.
const KEY: i16 = 1;
const VALUE: i16 = 2;

/// The bytes of a footer that have yet to be read. Clones share them.
#[derive(Clone)]
struct Unread<'a>(Rc<Cell<&'a [u8]>>);

impl Read for Unread<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let mut rest = self.0.get();
        rest.read(into).inspect(|_| self.0.set(rest))
    }
}

impl<'a> Unread<'a> {
    /// Reads a string in place. The library would copy it, though it may be most of the footer.
    fn string(&self) -> Result<&'a [u8]> {
        let mut rest = self.0.get();
        let length = varint::read(&mut rest).ok_or("a string in it has no length")?.try_into()?;
        let (string, rest) = rest.split_at_checked(length).ok_or("a string in it is cut short")?;
        self.0.set(rest);
        Ok(string)
    }
}

/// A footer that has been read as far as its first row group.
pub struct Outline<'a> {
    input: TCompactInputProtocol<Unread<'a>>,
    unread: Unread<'a>,
    /// About how much memory its schema takes once it is parsed.
    pub schema_bytes: usize,
    columns: usize,
    pub groups: usize,
}

impl<'a> Outline<'a> {
    /// Fails unless the footer begins as every writer's does, with a version and a schema of moderate depth.
    pub fn read(footer: &'a [u8]) -> Result<Self> {
        let unread = Unread(Rc::new(Cell::new(footer)));
        let mut input = TCompactInputProtocol::new(unread.clone(), 16 * footer.len());
        input.read_struct_begin()?;
        expect_field(&mut input, VERSION)?;
        input.read_i32()?;
        expect_field(&mut input, SCHEMA)?;
        let mut schema_bytes = 0usize;
        let mut columns = 0;
        // For each group that encloses the next element, how many of its children are still to come, and its path's size.
        let mut open = Vec::<(i32, usize)>::new();
        for _ in 0..input.read_list_begin()?.size {
            let above = open.last_mut().map_or(0, |(left, path_bytes)| {
                *left -= 1;
                *path_bytes
            });
            let (children, name_bytes) = next_element(&mut input, &unread)?;
            let path_bytes = above + size_of::<String>() + name_bytes;
            let own_path = if children > 0 { 0 } else { path_bytes };
            schema_bytes = schema_bytes.saturating_add(ELEMENT_BYTES + NAME_COPIES * name_bytes + own_path);
            columns += usize::from(children <= 0);
            open.push((children, path_bytes));
            if open.len() > DEEPEST {
                return Err(format!("its schema is nested more than {DEEPEST} deep").into());
            }
            while open.pop_if(|(left, _)| *left <= 0).is_some() {}
        }
        if !open.is_empty() {
            return Err("its schema lacks some of its fields".into());
        }
        expect_field(&mut input, ROWS)?;
        input.read_i64()?;
        expect_field(&mut input, GROUPS)?;
        let groups = input.read_list_begin()?.size as usize;
        if groups.saturating_mul(columns) > footer.len() {
            return Err("it is too short for its row groups".into());
        }
        Ok(Self { input, unread, schema_bytes, columns, groups })
    }

    /// About how much memory the row groups take once they are parsed.
    pub fn group_bytes(&self) -> usize {
        self.groups * (size_of::<RowGroupMetaData>() + self.columns * size_of::<ColumnChunkMetaData>())
    }

    /// Reads the rest, and returns only Arrow's schema and pandas' note, if those are there. `visit` gets the rows and the uncompressed bytes of
    /// each row group, and the path of its file if that is another.
    pub fn visit_groups(self, mut visit: impl FnMut(u64, u64, &'a [u8])) -> Result<[Option<&'a [u8]>; 2]> {
        let Self { mut input, unread, groups, .. } = self;
        for _ in 0..groups {
            let mut rows = 0;
            let mut bytes = 0;
            let mut path: &[u8] = &[];
            input.read_struct_begin()?;
            loop {
                let field = input.read_field_begin()?;
                match (field.id, field.field_type) {
                    (_, TType::Stop) => break,
                    (Some(ROWS), TType::I64) => rows = input.read_i64()?.try_into()?,
                    (Some(GROUP_BYTES), TType::I64) => bytes = input.read_i64()?.try_into().unwrap_or(0),
                    (Some(CHUNKS), TType::List) => {
                        let list = input.read_list_begin()?;
                        if list.size > 0 && list.element_type != TType::Struct {
                            return Err("a row group's columns have the wrong type".into());
                        }
                        for _ in 0..list.size {
                            // A chunk has its path where a pair has its key.
                            (path, _) = next_pair(&mut input, &unread)?;
                        }
                    }
                    (Some(ROWS | GROUP_BYTES), _) => {
                        return Err("a row group's size has the wrong type".into());
                    }
                    (_, other) => skip(&mut input, &unread, other)?,
                }
            }
            input.read_struct_end()?;
            visit(rows, bytes, path);
        }
        let mut notes = [None; 2];
        loop {
            let field = input.read_field_begin()?;
            match (field.id, field.field_type) {
                (_, TType::Stop) => return Ok(notes),
                (Some(PAIRS), TType::List) => {
                    let list = input.read_list_begin()?;
                    if list.size as usize > MOST_PAIRS {
                        return Err(format!("it has more than {MOST_PAIRS} keys").into());
                    }
                    for _ in 0..list.size {
                        let (key, value) = next_pair(&mut input, &unread)?;
                        if let Some(at) = [ARROW_SCHEMA_META_KEY, super::ranges::KEY]
                            .iter()
                            .position(|it| it.as_bytes() == key)
                        {
                            notes[at] = Some(value);
                        }
                    }
                }
                (Some(id), other) if id > PAIRS => skip(&mut input, &unread, other)?,
                // The crate would take a second list of row groups in place of the one that was measured.
                _ => return Err("a part of it is out of place".into()),
            }
        }
    }
}

fn expect_field(input: &mut impl TInputProtocol, id: i16) -> Result<()> {
    if input.read_field_begin()?.id == Some(id) { Ok(()) } else { Err("a part of it is out of place".into()) }
}

/// Reads one element of the schema, and returns its number of children and the length of its name.
fn next_element(input: &mut impl TInputProtocol, unread: &Unread) -> Result<(i32, usize)> {
    let mut children = 0;
    let mut name_bytes = 0;
    input.read_struct_begin()?;
    loop {
        let field = input.read_field_begin()?;
        // The crate reads a field that it knows whatever its type is said to be, and must see what is seen here.
        match (field.id, field.field_type) {
            (_, TType::Stop) => break,
            (Some(CHILDREN), TType::I32) => children = input.read_i32()?,
            (Some(NAME), TType::String) => name_bytes = unread.string()?.len(),
            (Some(LOGICAL_TYPE), TType::Struct) => skip(input, unread, TType::Struct)?,
            (Some(id), TType::I32) if id != NAME && id != LOGICAL_TYPE => skip(input, unread, TType::I32)?,
            (Some(id), other) if id > LOGICAL_TYPE => skip(input, unread, other)?,
            _ => return Err("a field of its schema has the wrong type".into()),
        }
    }
    input.read_struct_end()?;
    Ok((children, name_bytes))
}

fn next_pair<'a>(input: &mut impl TInputProtocol, unread: &Unread<'a>) -> Result<(&'a [u8], &'a [u8])> {
    let mut pair: (&[u8], &[u8]) = (&[], &[]);
    input.read_struct_begin()?;
    loop {
        let field = input.read_field_begin()?;
        match (field.id, field.field_type) {
            (_, TType::Stop) => break,
            (Some(KEY), TType::String) => pair.0 = unread.string()?,
            (Some(VALUE), TType::String) => pair.1 = unread.string()?,
            (_, other) => skip(input, unread, other)?,
        }
    }
    input.read_struct_end()?;
    Ok(pair)
}

fn skip(input: &mut impl TInputProtocol, unread: &Unread, kind: TType) -> Result<()> {
    skip_within(input, unread, kind, DEEPEST)
}

/// Passes over a value. The library's own way refuses bytes that are not UTF-8, as those of statistics are.
fn skip_within(input: &mut impl TInputProtocol, unread: &Unread, kind: TType, depth: usize) -> Result<()> {
    let depth = depth.checked_sub(1).ok_or("a part of it is nested too deeply")?;
    match kind {
        TType::String => _ = unread.string()?,
        TType::Set | TType::Map => return Err("a part of it has a type that Parquet does not use".into()),
        TType::List => {
            let list = input.read_list_begin()?;
            (0..list.size).try_for_each(|_| skip_within(input, unread, list.element_type, depth))?;
        }
        TType::Struct => {
            input.read_struct_begin()?;
            loop {
                match input.read_field_begin()?.field_type {
                    TType::Stop => break,
                    field => skip_within(input, unread, field, depth)?,
                }
            }
            input.read_struct_end()?;
        }
        other => input.skip(other)?,
    }
    Ok(())
}
