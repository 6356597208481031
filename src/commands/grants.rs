//! `grant`, `revoke` and `grants`: say who may use which snapshots.

use anyhow::Result;
use phantom_api::{Grant, Revocation};
use phantom_client::Client;
use serde_json::json;

use crate::console::{Console, table};

#[derive(clap::Args)]
pub struct Give {
    /// A snapshot's name, or a glob such as 'night-*', which also covers later snapshots
    pattern: String,
    /// Who may run jobs on them
    #[arg(long)]
    user: String,
    /// Vertex or edge columns that this grant does not open
    #[arg(long, value_name = "A,B")]
    except: Vec<String>,
    /// Let --except name columns that no matching snapshot has yet
    #[arg(long)]
    allow_unknown_columns: bool,
}

#[derive(clap::Args)]
pub struct Revoke {
    /// The pattern exactly as it was granted
    pattern: String,
    /// To whom it was granted
    #[arg(long)]
    user: String,
}

impl Give {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let except = phantom_api::column_list::split(&self.except)
            .iter()
            .map(|column| column.trim().to_owned())
            .collect();
        let grant = Grant { pattern: self.pattern, user: self.user, except, granted_by: None };
        let grant = client.grant(&grant, self.allow_unknown_columns).await?;
        let whose = if grant.granted_by.is_some() { "your" } else { "the" };
        let mut text = format!("{} may use {whose} snapshots that match {}", grant.user, grant.pattern);
        if !grant.except.is_empty() {
            text += &format!(", without {}", grant.except.join(", "));
            let is_wider = |other: &Grant| grant.except.iter().any(|column| !other.except.contains(column));
            note_other_grants(client, &grant.user, is_wider, console).await?;
        }
        console.answer(&grant, format!("{text}."));
        Ok(())
    }
}

impl Revoke {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let revocation = Revocation { pattern: self.pattern, user: self.user };
        client.revoke(&revocation).await?;
        let Revocation { pattern, user } = &revocation;
        note_other_grants(client, user, |_| true, console).await?;
        console.answer(&json!({ "revoked": revocation }), format!("Revoked {user}'s grant of {pattern}."));
        Ok(())
    }
}

/// Rights add up, so whoever takes one away should know which other grants may still give it.
async fn note_other_grants(
    client: &Client,
    user: &str,
    matters: impl Fn(&Grant) -> bool,
    console: &Console,
) -> Result<()> {
    let grants = client.grants().await?.into_iter().filter(|grant| grant.user == user && matters(grant));
    let patterns = Vec::from_iter(grants.map(|grant| grant.pattern));
    if !patterns.is_empty() {
        console.note(format!("{user} keeps what these grants open: {}", patterns.join(", ")));
    }
    Ok(())
}

pub async fn list(client: &Client, console: &Console) -> Result<()> {
    let grants = client.grants().await?;
    let row = |grant: &Grant| {
        let Grant { pattern, user, except, granted_by } = grant.clone();
        [user, pattern, granted_by.unwrap_or_else(|| "(operator)".into()), except.join(", ")]
    };
    console.answer(&grants, table(["USER", "PATTERN", "GRANTED BY", "EXCEPT"], grants.iter().map(row)));
    Ok(())
}
