//! `give-folder`: lets the operator reserve a folder in an export root for a user, or have several users share one.

use anyhow::Result;
use phantom_api::ExportFolder;
use phantom_client::Client;

use crate::console::Console;

#[derive(clap::Args)]
pub struct Args {
    /// A folder directly in an --export-root; whoever has it already keeps it too
    dir: String,
    /// Who may export into it
    user: String,
}

impl Args {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let path = phantom_store::of(&self.dir).absolute(&self.dir)?;
        let folder = ExportFolder { path, user: self.user };
        client.give_folder(&folder).await?;
        console.answer(&folder, format!("{} may export into {}.", folder.user, folder.path));
        Ok(())
    }
}
