//! The page caches of a buffer.
//!
//! Only handles own the attachment of a cache, so a task that still refers to the cache cannot keep it attached. A detached
//! cache gets no further call, and its running ones are dropped: its successor has the same pages, and it knows nothing of
//! the requests that lock them.

use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::{Either, join_all, select};
use pandofs_runtime::LocalBoxFuture;

use super::buffer::{Activity, ActivityGuard, Buffer};
use super::{InodeLock, PageCache, WHOLE_FILE};
use crate::Client;

/// Shared by the handles that use one cache.
pub(super) struct CacheAttachment(Rc<dyn PageCache>);

impl Client {
    /// Runs `work`, during which a page cache blocks the write-backs of a file. So its commits wait for no blocked stores, nor do
    /// those of the tasks that it awaits.
    pub async fn run_as_truncation<T>(&self, work: impl Future<Output = T>) -> T {
        let (mut work, is_in_truncation) = (pin!(work), &self.shared.open_files.is_in_truncation);
        poll_fn(|context| {
            let previous = is_in_truncation.replace(true);
            let output = work.as_mut().poll(context);
            is_in_truncation.set(previous);
            output
        })
        .await
    }
}

impl Buffer {
    pub fn attach_cache(&self, cache: Rc<dyn PageCache>) -> Rc<CacheAttachment> {
        self.find_attachment(&cache).unwrap_or_else(|| {
            let attachment = Rc::new(CacheAttachment(cache));
            self.caches.borrow_mut().retain(|other| other.strong_count() > 0);
            self.caches.borrow_mut().push(Rc::downgrade(&attachment));
            attachment
        })
    }

    fn find_attachment(&self, cache: &Rc<dyn PageCache>) -> Option<Rc<CacheAttachment>> {
        self.caches.borrow().iter().filter_map(|each| each.upgrade()).find(|each| Rc::ptr_eq(&each.0, cache))
    }

    pub fn is_attached(&self, cache: &Rc<dyn PageCache>) -> bool {
        self.find_attachment(cache).is_some()
    }

    /// For synchronous calls. The others use [`Self::call_caches`].
    pub fn list_caches(&self) -> Vec<Rc<dyn PageCache>> {
        self.caches.borrow().iter().filter_map(|each| Some(each.upgrade()?.0.clone())).collect()
    }

    pub fn has_cache(&self) -> bool {
        self.caches.borrow().iter().any(|cache| cache.strong_count() > 0)
    }

    pub fn may_have_stores(&self) -> bool {
        self.list_caches().iter().any(|cache| cache.may_have_stores())
    }

    /// Runs `call` on each cache. Returns the results of the calls that have ended before their cache was detached.
    pub async fn call_caches<T>(&self, call: impl Fn(&dyn PageCache) -> LocalBoxFuture<'_, T>) -> Vec<T> {
        let caches = self.list_caches();
        let calls = caches.iter().map(async |cache| {
            match select(pin!(self.wait_until(|| !self.is_attached(cache))), call(&**cache)).await {
                Either::Left(_) => None,
                Either::Right((output, _)) => Some(output),
            }
        });
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// The result covers each cache that is attached at the last poll.
    pub async fn lock_inodes(&self) -> Vec<Option<InodeLock>> {
        loop {
            let requested = self.list_caches();
            let locks = self.call_caches(|cache| cache.lock_inode()).await;
            if self.list_caches().iter().all(|cache| requested.iter().any(|other| Rc::ptr_eq(cache, other))) {
                return locks;
            }
        }
    }

    /// Drops all pages, which turns their stores into edits. No page is filled and no edit starts while the result lives.
    /// A cache that is attached meanwhile drops its pages before its handle can be used.
    pub async fn suspend_and_drop_pages(self: &Rc<Self>) -> ActivityGuard {
        let suspension = self.start_activity(Activity::Suspension);
        self.wait_until(|| !self.has_activity(|activity| activity == Activity::Edit)).await;
        self.call_caches(|cache| cache.drop_pages(WHOLE_FILE)).await;
        suspension
    }

    /// It waits for a truncation that blocks the write-backs, so no truncation may wait for the caller.
    pub async fn collect_stores(&self) {
        self.call_caches(|cache| cache.collect_blocked_stores()).await;
    }

    /// The same before a change of another file, which waits neither in a truncation nor for the data of another site.
    pub async fn collect_earlier_stores(&self, is_in_truncation: bool) {
        let is_skipped = self.wait_until(|| is_in_truncation || self.has_activity(|each| each == Activity::DataWait));
        // The first collection must be dropped before the second starts, because it can hold a lock of the cache.
        let is_abandoned = matches!(select(pin!(is_skipped), pin!(self.collect_stores())).await, Either::Left(_));
        if is_abandoned {
            self.call_caches(|cache| cache.collect_stores()).await;
        }
    }
}
