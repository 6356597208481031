//! The hashes of users' tokens.

use std::collections::BTreeMap;

use phantom_api::{ErrorKind, Result, Token};

use super::records::{Record, TokenRecord};
use crate::context::Context;

pub struct Tokens {
    by_user: BTreeMap<String, Token>,
    users_by_hash: BTreeMap<String, String>,
}

impl Tokens {
    pub(super) fn new(records: BTreeMap<String, TokenRecord>) -> Self {
        let by_user = BTreeMap::from_iter(records.into_iter().map(|(user, record)| (user, record.token)));
        let users_by_hash = by_user.values().map(|token| (token.hash.clone(), token.user.clone())).collect();
        Self { by_user, users_by_hash }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Token> {
        self.by_user.values()
    }

    pub fn has_user(&self, user: &str) -> bool {
        self.by_user.contains_key(user)
    }

    /// Whose token has this hash.
    pub fn user_with(&self, hash: &str) -> Option<&String> {
        self.users_by_hash.get(hash)
    }

    /// Whether this token would take the place of another.
    pub fn is_replaced_by(&self, token: &Token) -> bool {
        self.by_user.get(&token.user).is_some_and(|old| old.hash != token.hash)
    }

    /// Stores a token, in place of any that its user had.
    pub fn put(&mut self, token: Token, cx: &mut Context) {
        cx.write(record_of(&token).put());
        self.remove(&token.user);
        self.users_by_hash.insert(token.hash.clone(), token.user.clone());
        self.by_user.insert(token.user.clone(), token);
    }

    pub fn revoke_all(&mut self, cx: &mut Context) {
        self.users_by_hash.clear();
        std::mem::take(&mut self.by_user).values().for_each(|token| cx.write(record_of(token).delete()));
    }

    pub fn revoke(&mut self, user: &str, cx: &mut Context) -> Result<()> {
        let unknown = || ErrorKind::NotFound.because(format!("{user} has no token"));
        cx.write(record_of(&self.remove(user).ok_or_else(unknown)?).delete());
        Ok(())
    }

    fn remove(&mut self, user: &str) -> Option<Token> {
        self.by_user.remove(user).inspect(|token| _ = self.users_by_hash.remove(&token.hash))
    }
}

fn record_of(token: &Token) -> TokenRecord {
    TokenRecord { token: token.clone(), is_bound_by_grants: true }
}
