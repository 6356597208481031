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

    /// Whether this token would take the place of another.
    pub fn is_replaced_by(&self, token: &Token) -> bool {
        self.by_user.get(&token.user).is_some_and(|old| old.hash != token.hash)
    }

    /// Stores a token, in place of any that its user had.
    pub fn put(&mut self, token: Token, cx: &mut Context) {
        cx.write(token.put());
        self.by_user.insert(token.user.clone(), token);
    }

    pub fn revoke_all(&mut self, cx: &mut Context) {
        std::mem::take(&mut self.by_user).values().for_each(|token| cx.write(token.delete()));
    }

    pub fn revoke(&mut self, user: &str, cx: &mut Context) -> Result<()> {
        let unknown = || ErrorKind::NotFound.because(format!("{user} has no token"));
        cx.write(self.by_user.remove(user).ok_or_else(unknown)?.delete());
        Ok(())
    }
}
