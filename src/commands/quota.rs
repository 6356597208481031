//! `quota`: shows users' limits, and lets the operator change them.

use anyhow::Result;
use phantom_api::{Quota, QuotaChange, Resource};
use phantom_client::Client;

use crate::console::{Console, table};
use crate::units::{count, parse_count, parse_size, size};

#[derive(clap::Subcommand)]
pub enum Action {
    /// Show your limits and how much of them you use; the operator sees everyone's
    List,
    /// Change one user's limits, or the default for all users
    Set {
        /// The user [default: every user who has no limit of their own]
        #[arg(long)]
        user: Option<String>,
        /// Such as queued_jobs=5000, load_bytes=1TiB or snapshots=default; `phantom quota list` has the names
        #[arg(required = true, value_name = "NAME=LIMIT", value_parser = parse_setting)]
        limits: Vec<(Resource, Option<u64>)>,
    },
}

impl Action {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        match self {
            Self::List => {
                let quotas = client.quotas().await?;
                console.answer(&quotas, describe(&quotas));
            }
            Self::Set { user, limits } => {
                let change = QuotaChange { user, limits: limits.into_iter().collect() };
                let quota = client.set_quota(&change).await?;
                console.answer(&quota, describe(std::slice::from_ref(&quota)));
            }
        }
        Ok(())
    }
}

fn is_in_bytes(resource: Resource) -> bool {
    matches!(resource, Resource::JobBytes | Resource::LoadBytes | Resource::StoredBytes)
}

fn parse_setting(text: &str) -> Result<(Resource, Option<u64>), String> {
    let (name, limit) = text.split_once('=').ok_or("expected NAME=LIMIT, such as queued_jobs=5000")?;
    let resource = name.parse()?;
    let limit = match limit {
        "default" => None,
        _ if is_in_bytes(resource) => Some(parse_count(limit).or_else(|_| parse_size(limit))?),
        _ => Some(parse_count(limit)?),
    };
    Ok((resource, limit))
}

fn describe(quotas: &[Quota]) -> String {
    let mut rows = Vec::new();
    for quota in quotas {
        for (&resource, &limit) in &quota.limits {
            let show = if is_in_bytes(resource) { size } else { count };
            let user = quota.user.as_deref().unwrap_or("(default)");
            let used = quota.used.get(&resource).map(|&used| show(used)).unwrap_or_default();
            rows.push([user.to_owned(), resource.to_string(), used, show(limit)]);
        }
    }
    table(["USER", "QUOTA", "USED", "LIMIT"], rows)
}
