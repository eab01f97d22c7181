//! Obtains levels from the leader. Each acquisition runs as a task, which its callers share and may stop waiting for.

use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use pandofs_protocol::{AccessLevel, Acquire, Acquisition, Call, Delegation, FileGrant, FileReference, FileReport};
use pandofs_runtime::probe;

use super::buffer::{Activity, ActivityGuard, Buffer, SharedTask};
use super::state::{AccessEvent, Level};
use crate::error::expect_reply;
use crate::{AccessMask, Client, Error};

/// The user of a call on an open file, and the access of their handle.
#[derive(Clone)]
pub(super) struct Caller {
    pub client: Client,
    pub mask: AccessMask,
}

impl Caller {
    pub fn create_request(&self, file: FileReference, level: AccessLevel) -> Acquire {
        Acquire {
            file,
            level,
            ticket: self.client.shared.open_files.allocate_ticket(),
            mask: self.mask,
            is_open: true,
            may_queue: true,
            has_reader: false,
            epoch: None,
            lease_holder: self.client.shared.connection.cache.get().map(|cache| cache.get_holder()),
            lock_holder: None,
        }
    }

    /// Repeats `request` while it is queued and `is_awaited` holds. Returns the grant and the time of the last attempt, or
    /// `None` if the epoch of `request` has ended.
    pub async fn wait_for_grant(
        &self,
        request: Acquire,
        is_awaited: impl Fn() -> bool,
    ) -> Result<Option<(FileGrant, Duration)>, Error> {
        let (client, inode) = (&self.client, request.file.inode);
        let (runtime, session) = (client.get_runtime(), client.get_session(client.get_home_shard(inode)));
        let (started_at, call_timeout) = (runtime.get_monotonic_time(), client.get_call_timeout());
        let (mut last_blocker, mut advanced_at) = (None, started_at);
        session.start_watch(client, request.file.buffer);
        let error = loop {
            let sent_at = runtime.get_monotonic_time();
            // The time in the queue counts toward the timeout, but leaves enough for a failover.
            let timeout = call_timeout.saturating_sub(sent_at - started_at).max(call_timeout / 3);
            match expect_reply!(client.send_call_with_timeout(Call::Acquire(request), timeout).await?, Acquisition)? {
                Acquisition::Granted(grant) => return Ok(Some((*grant, sent_at))),
                Acquisition::Fenced => return Ok(None),
                Acquisition::Queued { .. } if !is_awaited() => break Error::Cancelled,
                Acquisition::Queued { blocking_epoch, term } if Some((blocking_epoch, term)) != last_blocker => {
                    (last_blocker, advanced_at) = (Some((blocking_epoch, term)), runtime.get_monotonic_time())
                }
                Acquisition::Queued { .. } if sent_at > advanced_at + client.get_timeouts().queue => {
                    break Error::Contended;
                }
                Acquisition::Queued { .. } => {}
            }
        };
        session.send_report(client, FileReport::Cancel { inode, ticket: request.ticket });
        Err(error)
    }
}

impl Buffer {
    pub fn create_request(&self, caller: &Caller, level: AccessLevel) -> Acquire {
        Acquire { has_reader: self.has_cached_reader(), ..caller.create_request(self.get_reference(), level) }
    }

    /// Whether the kernel can use its size of the file to read without a request.
    pub fn has_cached_reader(&self) -> bool {
        self.has_cache() && self.lock_state().handles.has_reader()
    }

    /// Returns when the buffer can serve a call that needs `level`. Recalls wait briefly for the result to be dropped.
    pub async fn wait_for_level(self: &Rc<Self>, caller: &Caller, level: Level) -> Result<ActivityGuard, Error> {
        let waiter = self.start_activity(Activity::Waiter(level));
        loop {
            self.wait_for_resumption(&caller.client, level).await?;
            if self.can_serve(level) {
                return Ok(waiter);
            }
            // A confirmation at the level `Map` would wait for the readers of other clients.
            let level = if self.get_level() >= level { Level::Write } else { level };
            match caller.client.wait_cancellably(self.start_acquisition(caller, level)).await? {
                // The task has ended because its earlier callers had gone.
                Err(Error::Cancelled) => {}
                result => result?,
            }
        }
    }

    /// Waits for the end of a suspension. A call that needs a level also waits for the outcome of a return, and one that needs the
    /// delegation for that of an idle mark.
    pub async fn wait_for_resumption(&self, client: &Client, level: Level) -> Result<(), Error> {
        let wait = self.wait_until(|| {
            let state = self.lock_state();
            state.check_not_fenced().is_err()
                || !state.is_suspended()
                    && (level == Level::None || !state.access.is_returning())
                    && (level < Level::Write || !state.access.is_becoming_idle())
        });
        let result =
            client.wait_cancellably(client.get_runtime().run_with_timeout(client.get_call_timeout(), wait)).await?;
        result.map_err(|_| Error::Unavailable { shard: client.get_home_shard(self.get_inode()) })?;
        self.check_not_fenced()
    }

    /// Joins the running acquisition, which can be for a lower level, or starts one.
    pub fn start_acquisition(self: &Rc<Self>, caller: &Caller, level: Level) -> SharedTask {
        self.start_acquisition_task(caller, level, true)
    }

    /// Unless `may_queue` is set, it obtains a delegation only if that is free.
    pub fn start_acquisition_task(self: &Rc<Self>, caller: &Caller, level: Level, may_queue: bool) -> SharedTask {
        let index = usize::from(level >= Level::Write);
        let create_task = || {
            let (buffer, caller, activity) = (self.clone(), caller.clone(), self.start_activity(Activity::Other));
            let task = self.client.run_detached(async move {
                let result = match level {
                    Level::None | Level::Read => buffer.fetch_version(&caller, AccessLevel::Read, None).await,
                    Level::Write => buffer.acquire_delegation(&caller, AccessLevel::Write, may_queue).await,
                    Level::Map => buffer.acquire_delegation(&caller, AccessLevel::Map, may_queue).await,
                };
                drop((buffer.acquisitions[index].take(), activity));
                result
            });
            task.boxed_local().shared()
        };
        self.acquisitions[index].borrow_mut().get_or_insert_with(create_task).clone()
    }

    /// Asks the leader whether the buffer still has its delegation, which clears the idle mark. Without one, it acquires one.
    pub fn start_confirmation(self: &Rc<Self>) -> SharedTask {
        self.start_acquisition(
            &Caller { client: self.get_writer(), mask: AccessMask::WRITE },
            self.get_level().max(Level::Write),
        )
    }

    /// Call when the buffer gets or can get edits. The leader evicts an idle holder after a short silence.
    pub fn clear_idle_mark(self: &Rc<Self>) {
        if self.lock_state().access.needs_confirmation() {
            drop(self.start_confirmation());
        }
    }

    /// The buffer can lack `level` afterwards, if a recall has overtaken the grant.
    pub async fn acquire_delegation(
        self: &Rc<Self>,
        caller: &Caller,
        level: AccessLevel,
        may_queue: bool,
    ) -> Result<(), Error> {
        let is_awaited = || {
            self.is_savable()
                || self.has_activity(|activity| matches!(activity, Activity::Waiter(Level::Write | Level::Map)))
        };
        loop {
            self.wait_until(|| !self.lock_state().access.is_returning()).await;
            self.check_not_fenced()?;
            let (epoch, change_count) = (self.get_epoch(), self.base_change_count.get());
            let lock_holder = self.get_locks().get_registration().map(|registration| registration.holder);
            let request = Acquire { epoch, lock_holder, may_queue, ..self.create_request(caller, level) };
            let grant =
                caller.wait_for_grant(request, is_awaited).await.inspect_err(|&error| self.observe_error(error))?;
            // This buffer's own return can have overtaken the call, and ended the epoch.
            self.wait_until(|| grant.is_some() || !self.lock_state().access.is_returning()).await;
            match grant {
                _ if self.get_epoch() != epoch => return Ok(()),
                None => {
                    self.lose_delegation();
                    return self.check_not_fenced();
                }
                // No other buffer has committed during the epoch, so the base is still the tip.
                Some((grant, sent_at)) if epoch.is_some() => return self.accept_grant(&grant, sent_at),
                // A conflict copy can have taken over an epoch that is older than the last one of the former inode.
                Some((FileGrant { delegation: Some(Delegation { epoch, .. }), .. }, _))
                    if self.lock_state().access.has_ended(epoch) =>
                {
                    self.client.return_unused_epoch(self.get_inode(), self.id, epoch).await
                }
                Some((grant, sent_at)) => match self.adopt_versions(&grant, change_count, None).await {
                    Ok(true) => return self.accept_grant(&grant, sent_at),
                    Ok(false) => probe!("client.grant_outdated"),
                    Err(error) => return self.accept_grant(&grant, sent_at).and(Err(error)),
                },
            }
        }
    }

    /// Call once the buffer shows the version of `grant`.
    pub fn accept_grant(self: &Rc<Self>, grant: &FileGrant, sent_at: Duration) -> Result<(), Error> {
        let &FileGrant { level, sequence, delegation, session, .. } = grant;
        self.watch_session.update(|known| known.max(Some(session)));
        grant.visible.iter().for_each(|file| self.accept_allowance(file));
        self.ensure_watch();
        self.handle_access_event(AccessEvent::Granted { level, sequence, delegation, sent_at });
        self.schedule_idle_return();
        self.check_not_fenced()
    }
}
