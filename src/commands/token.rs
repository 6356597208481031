//! `token`: lets the operator issue, list and revoke the tokens by which users are known.

use anyhow::Result;
use phantom_client::Client;
use serde_json::json;

use crate::console::Console;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Print a new token for a user, revoking their old one
    Issue { user: String },
    /// Revoke a user's token
    Revoke { user: String },
    /// List the users who have a token
    List,
}

impl Action {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        match self {
            Self::Issue { user } => {
                let issued = client.issue_token(&user).await?;
                console.answer(&issued, &issued.token);
            }
            Self::Revoke { user } => {
                client.revoke_token(&user).await?;
                console.answer(&json!({ "revoked": user }), format!("Revoked {user}'s token."));
            }
            Self::List => {
                let users = client.users().await?;
                console.answer(&users, users.join("\n"));
            }
        }
        Ok(())
    }
}
