//! The kinds of object store, and how a URL names each.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// A kind of object store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cloud {
    /// S3 and its likes.
    S3,
    /// Google Cloud Storage.
    Google,
    /// Azure's Blob Storage, with or without a hierarchical namespace.
    Azure,
}

/// What follows the account in the name of an Azure container.
pub(super) const AZURE_HOST: &str = ".dfs.core.windows.net";

/// By cloud, whether its endpoint has served a listing or an upload of this process, and so is not a wrong one.
static HAS_ANSWERED: [AtomicBool; 3] = [const { AtomicBool::new(false) }; 3];

impl Cloud {
    /// How their URLs look, for messages.
    pub const URLS: &str =
        "s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or abfss://CONTAINER@ACCOUNT.dfs.core.windows.net/PREFIX";

    /// The one that a URL lies in, and what follows its scheme.
    pub fn of(url: &str) -> Option<(Self, &str)> {
        let (scheme, rest) = url.split_once("://")?;
        Some((Self::with_scheme(scheme)?, rest))
    }

    /// The one whose buckets all lie in `folder`, which is `s3:` or the like, with any number of slashes.
    pub fn just_below(folder: &str) -> Option<Self> {
        Self::with_scheme(folder.trim_end_matches('/').strip_suffix(':')?)
    }

    /// A URL that may have one of Hadoop's other schemes, in the one spelling that [`of`](Self::of) knows.
    pub fn respell(url: &str) -> Option<String> {
        let (scheme, rest) = url.split_once(":/")?;
        let rest = rest.trim_start_matches('/');
        match scheme {
            "s3" | "s3a" | "s3n" => Some(format!("s3://{rest}")),
            "gs" | "gcs" => Some(format!("gs://{rest}")),
            "abfss" | "abfs" | "wasbs" | "wasb" => {
                let (container, key) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
                Some(format!("abfss://{}{key}", container.replace(".blob.core.windows.net", AZURE_HOST)))
            }
            _ => None,
        }
    }

    fn with_scheme(scheme: &str) -> Option<Self> {
        match scheme {
            "s3" => Some(Self::S3),
            "gs" => Some(Self::Google),
            "abfss" => Some(Self::Azure),
            _ => None,
        }
    }

    /// What messages call it.
    pub fn name(self) -> &'static str {
        match self {
            Self::S3 => "S3",
            Self::Google => "Cloud Storage",
            Self::Azure => "Azure Storage",
        }
    }

    /// Has this process wait outages out from now on, because the endpoint is no wrong one.
    pub(super) fn note_answer(self) {
        HAS_ANSWERED[self as usize].store(true, Relaxed);
    }

    pub(crate) fn has_answered(self) -> bool {
        HAS_ANSWERED[self as usize].load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_place_has_one_spelling() {
        for (url, expected) in [
            ("s3a://lake/a", Some("s3://lake/a")),
            ("gcs://lake/a", Some("gs://lake/a")),
            ("wasbs://lake@bank.blob.core.windows.net/a", Some("abfss://lake@bank.dfs.core.windows.net/a")),
            ("abfs://l@b.dfs.core.windows.net/a.blob.core.windows.net", {
                Some("abfss://l@b.dfs.core.windows.net/a.blob.core.windows.net")
            }),
            ("hdfs://lake/a", None),
        ] {
            assert_eq!(Cloud::respell(url).as_deref(), expected);
            assert_eq!(Cloud::of(url), None, "a root is compared with only one spelling");
        }
    }
}
