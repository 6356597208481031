//! The fields of a job that only its algorithm understands.

use std::any::Any;
use std::fmt;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

/// A job's parameters. Clones share them, and what has been [read](Self::read) from them.
#[derive(Clone, Default, Deserialize)]
#[serde(from = "Map<String, Value>")]
pub struct Params(Arc<Fields>);

#[derive(Clone, Default)]
struct Fields {
    map: Map<String, Value>,
    read: OnceLock<Arc<dyn Any + Send + Sync>>,
}

impl Params {
    /// What `read` makes of them. The first success is kept, since a scheduler asks again and again, and reading may parse SQL.
    pub fn read<T: Any + Send + Sync, E>(
        &self,
        read: impl FnOnce(&Map<String, Value>) -> Result<T, E>,
    ) -> Result<Arc<T>, E> {
        if let Some(known) = self.0.read.get().and_then(|known| known.clone().downcast().ok()) {
            return Ok(known);
        }
        let value = Arc::new(read(&self.0.map)?);
        self.0.read.get_or_init(|| value.clone());
        Ok(value)
    }
}

impl From<Map<String, Value>> for Params {
    fn from(map: Map<String, Value>) -> Self {
        Self(Arc::new(Fields { map, read: OnceLock::new() }))
    }
}

impl Deref for Params {
    type Target = Map<String, Value>;

    fn deref(&self) -> &Self::Target {
        &self.0.map
    }
}

impl DerefMut for Params {
    fn deref_mut(&mut self) -> &mut Self::Target {
        let fields = Arc::make_mut(&mut self.0);
        fields.read.take();
        &mut fields.map
    }
}

impl PartialEq for Params {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || **self == **other
    }
}

impl std::hash::Hash for Params {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.0.map.hash(state);
    }
}

impl fmt::Debug for Params {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.map.fmt(formatter)
    }
}

impl Serialize for Params {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.map.serialize(serializer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clones_are_read_once_and_again_after_a_change() {
        let count = |params: &Params, reading| *params.read(|_| Ok::<_, ()>(reading)).unwrap();
        let params = Params::default();
        let mut changed = params.clone();
        assert_eq!([count(&params, 1), count(&changed, 2)], [1, 1]);
        changed.insert("depth".into(), 2.into());
        assert_eq!([count(&params, 3), count(&changed, 4)], [1, 4]);
    }
}
