//! The [`InodeToken`]s that nodes have sent. A client whose root is trusted gets none.
//!
//! The table is bounded, apart from the inodes that are in use. A token that it has dropped is requested again, which
//! checks the permissions of the inode's current ancestors.

use std::cell::RefCell;

use pandofs_protocol::{Call, InodeToken, Reply, Request, Response};
use pandofs_runtime::HashMap;

use crate::rpc::connection::{Connection, PendingCall};
use crate::{Client, Error, Inode};

const GENERATION_SIZE: usize = 400_000;

type Tokens = HashMap<Inode, InodeToken>;
type UseCheck = Box<dyn Fn(Inode) -> bool>;

pub(crate) struct TokenTable {
    /// From the newest.
    generations: RefCell<[Tokens; 2]>,
    generation_size: usize,
    use_checks: RefCell<Vec<UseCheck>>,
}

impl Default for TokenTable {
    fn default() -> Self {
        Self { generations: RefCell::default(), generation_size: GENERATION_SIZE, use_checks: RefCell::default() }
    }
}

impl TokenTable {
    /// The value for [`pandofs_protocol::Request::tokens`].
    pub fn list_tokens(&self, call: &Call) -> Vec<InodeToken> {
        if self.is_empty() {
            return Vec::new();
        }
        call.list_protected_inodes().into_iter().map_while(|inode| self.find_token(inode)).collect()
    }

    /// Whether a cached `reply` would reveal an inode without its token.
    pub fn lacks_token(&self, reply: &Reply) -> bool {
        matches!(reply, Reply::Entry(entry) if !self.is_empty() && self.find_token(entry.inode).is_none())
    }

    /// Keeps the tokens of `response`, and returns the rest.
    pub fn take_tokens(&self, response: Response) -> Response {
        let Response::WithTokens(response, tokens) = response else { return response };
        for (inode, token) in tokens {
            // A later lookup must not take its access from an open handle.
            if self.find_token(inode).is_none_or(|known| known.access <= token.access) {
                self.insert_token(inode, token);
            }
        }
        *response
    }

    pub fn add_use_check(&self, is_in_use: impl Fn(Inode) -> bool + 'static) {
        self.use_checks.borrow_mut().push(Box::new(is_in_use));
    }

    fn is_empty(&self) -> bool {
        self.generations.borrow()[0].is_empty()
    }

    fn find_token(&self, inode: Inode) -> Option<InodeToken> {
        if let Some(&token) = self.generations.borrow()[0].get(&inode) {
            return Some(token);
        }
        let token = self.generations.borrow_mut()[1].remove(&inode)?;
        self.insert_token(inode, token);
        Some(token)
    }

    /// Has no effect unless the token of `inode` is one of `refused`.
    fn remove_token(&self, inode: Inode, refused: &[InodeToken]) {
        if self.find_token(inode).is_some_and(|token| refused.contains(&token)) {
            self.generations.borrow_mut()[0].remove(&inode);
        }
    }

    fn insert_token(&self, inode: Inode, token: InodeToken) {
        let [current, previous] = &mut *self.generations.borrow_mut();
        if current.len() >= self.generation_size {
            let use_checks = self.use_checks.borrow();
            previous.retain(|&inode, _| use_checks.iter().any(|is_in_use| is_in_use(inode)));
            previous.extend(current.drain());
        }
        current.insert(inode, token);
    }
}

impl Connection {
    /// For a `request` that has lacked a valid token for `inode`.
    pub(crate) async fn request_token(&self, request: &Request, inode: Inode) -> Result<(), Error> {
        self.tokens.remove_token(inode, &request.tokens);
        let mut call = PendingCall::new(request.credentials.clone(), Call::RequestToken { inode });
        Box::pin(self.send_call(&mut call)).await.map(drop)
    }
}

impl Client {
    /// Keeps the inodes for which `is_in_use` holds accessible if an ancestor is made private, as open files are. It must
    /// not call the client.
    pub fn add_use_check(&self, is_in_use: impl Fn(Inode) -> bool + 'static) {
        self.shared.connection.tokens.add_use_check(is_in_use);
    }
}

#[cfg(test)]
mod tests {
    use pandofs_protocol::HandleAccess;

    use super::*;

    #[test]
    fn drops_only_tokens_that_are_neither_recent_nor_in_use() {
        let table = TokenTable { generation_size: 4, ..TokenTable::default() };
        let create_token = |code| InodeToken { access: HandleAccess::None, code };
        table.add_use_check(|inode| inode == Inode(2));
        (2..100).for_each(|number| table.insert_token(Inode(number), create_token(number.into())));
        assert!(table.generations.borrow().iter().map(Tokens::len).sum::<usize>() <= 9);
        let tokens = [2, 3, 99].map(|number| table.find_token(Inode(number)));
        assert_eq!(tokens, [Some(create_token(2)), None, Some(create_token(99))]);
    }
}
