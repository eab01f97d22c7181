//! Lets the running `read` calls finish on their version, before the client loses its right to the pages (K16).

use pandofs_client::Attributes;
use pandofs_client::open_file::{File, Level, PageCache};

use super::{DropGuard, Node};
use crate::Error;
use crate::state::pages::Activity;
use crate::state::readers::ReaderEvent;
use crate::state::running_reads::ReadEvent;

impl Node {
    pub fn apply_read_event(&self, event: ReadEvent) {
        self.state.borrow_mut().running_reads.handle_event(event, self.get_time());
        self.changed.notify_waiters();
    }

    /// Counts `thread` as a reader whose request is in the mount, until the result is dropped (K9d).
    pub(super) fn start_cached_read(&self, thread: u32) -> impl Sized + use<'_> {
        self.apply_reader_event(ReaderEvent::ReadArrived { thread });
        DropGuard(move || self.apply_reader_event(ReaderEvent::ReadAnswered { thread }))
    }

    /// Counts the `read` of `thread` as running until shortly after the result is dropped.
    pub(super) fn continue_read(&self, thread: u32) -> impl Sized + use<'_> {
        self.apply_read_event(ReadEvent::Continued { thread });
        DropGuard(move || self.apply_read_event(ReadEvent::Answered { thread }))
    }

    /// Like [`Self::prepare_attribute_reply`], at the start of a `read` through a cached handle.
    pub async fn start_read(&self, file: &File, thread: u32) -> Result<Attributes, Error> {
        self.apply_read_event(ReadEvent::Ended { thread });
        let _request = self.start_cached_read(thread);
        file.get_attributes().await?;
        self.wait_until(|state| !state.pages.has_activity(Activity::ReadWait)).await;
        // Otherwise the first fill would get the level, and with it a later version. It also reports an error.
        if file.get_page_level() == Level::Read {
            let _ = file.acquire_page_level().await;
        }
        let read = self.continue_read(thread);
        let attributes = self.confirm_attributes(file).await;
        drop(read);
        attributes.inspect(|_| self.expect_read(thread))
    }

    /// Call with a reply after which `thread` can read without asking for the attributes.
    pub fn expect_read(&self, thread: u32) {
        self.state.borrow_mut().padding.record_reader(thread);
        let needs_fill = !self.get_state().pages.has_pages() && self.find_file_size() > Some(0);
        self.apply_read_event(if needs_fill {
            ReadEvent::FillExpected { thread }
        } else {
            ReadEvent::Answered { thread }
        });
    }

    /// Holds back new reads meanwhile.
    pub(super) async fn wait_for_started_reads(&self) {
        let recall_time = self.get_time();
        let get_end_time = || self.get_state().running_reads.get_end_time(recall_time);
        if get_end_time() <= recall_time {
            return;
        }
        let _wait = self.start_activity(Activity::ReadWait);
        self.expire_attributes();
        while let (end_time, now) = (get_end_time(), self.get_time())
            && now < end_time
        {
            let change = self.wait_until(|_| get_end_time() != end_time);
            let _ = self.get_runtime().run_with_timeout(end_time - now, change).await;
        }
    }

    /// Whether each `read` must ask for the attributes, so that it can be held back.
    pub fn is_waiting_for_reads(&self) -> bool {
        self.get_state().pages.has_activity(Activity::ReadWait)
    }
}
