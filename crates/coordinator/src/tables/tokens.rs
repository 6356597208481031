//! The hashes of users' tokens.

use std::collections::BTreeMap;

use phantom_api::{ErrorKind, Result, Token};

use super::records::Record;
use crate::context::Context;

pub struct Tokens {
    by_user: BTreeMap<String, Token>,
}

impl Tokens {
    pub(super) fn new(by_user: BTreeMap<String, Token>) -> Self {
        Self { by_user }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Token> {
        self.by_user.values()
    }

    /// Stores a token, in place of any that its user had.
    pub fn put(&mut self, token: Token, cx: &mut Context) {
        cx.write(token.put());
        self.by_user.insert(token.user.clone(), token);
    }

    pub fn revoke(&mut self, user: &str, cx: &mut Context) -> Result<()> {
        let unknown = || ErrorKind::NotFound.because(format!("{user} has no token"));
        cx.write(self.by_user.remove(user).ok_or_else(unknown)?.delete());
        Ok(())
    }
}
