//! Runs the kernel's requests as tasks on the client's event loop, and answers each one exactly once.

use std::pin::pin;
use std::rc::Rc;

use fuser::{Errno, FileHandle, LockType, ReplyEmpty, Request, RequestId};
use pandofs_client::{Credentials, FileLock, ThreadId};
use pandofs_runtime::{LocalBoxFuture, SharedRuntime};
use tokio::sync::{mpsc, oneshot};

use crate::context::{Context, MountState};
use crate::credentials::{get_primary_credentials, read_credentials};
use crate::directories::ListingReply;
use crate::errno::Failure;
use crate::interrupt::{SignalFilter, run_until, wait_for_termination_signal};
use crate::nodes::NodeId;
use crate::reply::Reply;

const INTERRUPTED: Failure = Failure(Errno::EINTR);

pub(crate) type Job = Box<dyn FnOnce(Rc<MountState>) -> LocalBoxFuture<'static, ()> + Send>;

/// The thread that waits for a request.
pub(crate) struct Caller {
    request_id: RequestId,
    thread_id: u32,
    credentials: Credentials,
}

impl Caller {
    pub fn new(request: &Request) -> Self {
        Self {
            request_id: request.request_id(),
            thread_id: request.pid(),
            credentials: get_primary_credentials(request),
        }
    }

    pub fn with_groups(request: &Request) -> Self {
        Self { credentials: read_credentials(get_primary_credentials(request), request.pid()), ..Self::new(request) }
    }
}

/// The signals of a [`Caller`].
struct Signals {
    runtime: SharedRuntime,
    thread_id: u32,
    interrupt: oneshot::Receiver<()>,
}

impl Signals {
    async fn wait_for_signal(self, filter: SignalFilter) {
        let _ = self.interrupt.await;
        if filter != SignalFilter::Any {
            wait_for_termination_signal(&self.runtime, self.thread_id, filter).await;
        }
    }
}

pub(crate) struct Adapter {
    jobs: mpsc::UnboundedSender<Job>,
}

impl Adapter {
    pub fn new(jobs: mpsc::UnboundedSender<Job>) -> Self {
        Self { jobs }
    }

    /// After an interrupt `serve` still runs to its end, because a commit must not stop halfway.
    pub fn serve_request<R: Reply>(
        &self,
        caller: Caller,
        reply: R,
        serve: impl AsyncFnOnce(Context) -> Result<R::Value, Failure> + Send + 'static,
    ) {
        self.queue_task(caller, async move |context, signals| {
            let mut work = pin!(serve(context));
            match run_until(&mut work, signals.wait_for_signal(SignalFilter::Fatal)).await {
                Some(result) => reply.send_result(result),
                None => {
                    reply.send_result(Err(INTERRUPTED));
                    drop(work.await);
                }
            }
        });
    }

    /// An interrupt drops `serve`, which may therefore wait for any time.
    pub fn serve_cancellable_request<R: Reply>(
        &self,
        caller: Caller,
        reply: R,
        serve: impl AsyncFnOnce(Context) -> Result<R::Value, Failure> + Send + 'static,
    ) {
        self.queue_task(caller, async move |context, signals| {
            reply.send_result(
                run_until(serve(context), signals.wait_for_signal(SignalFilter::Termination))
                    .await
                    .unwrap_or(Err(INTERRUPTED)),
            );
        });
    }

    pub fn serve_listing(&self, caller: Caller, mut reply: impl ListingReply, handle: FileHandle, offset: u64) {
        self.queue_task(caller, async move |context, signals| {
            let work = context.read_directory(handle, offset, &mut reply);
            let result =
                run_until(work, signals.wait_for_signal(SignalFilter::Fatal)).await.unwrap_or(Err(INTERRUPTED));
            reply.send_result(result);
        });
    }

    /// After an interrupt the lock is not taken.
    pub fn serve_lock(
        &self,
        caller: Caller,
        reply: ReplyEmpty,
        handle: FileHandle,
        lock: FileLock,
        lock_type: LockType,
        is_blocking: bool,
    ) {
        let is_blocking = is_blocking && lock_type != LockType::Unlock;
        let filter = if is_blocking { SignalFilter::Any } else { SignalFilter::Fatal };
        self.queue_task(caller, async move |context, signals| {
            let work = async {
                let file = context.mount.files.get(handle)?;
                let file = context.use_file(&file);
                let result = match lock_type {
                    LockType::Unlock => file.unlock_range(lock.owner, lock.range).await,
                    _ if is_blocking => file.wait_for_lock(lock).await,
                    _ => file.try_lock(lock).await,
                };
                Ok(result?)
            };
            reply.send_result(run_until(work, signals.wait_for_signal(filter)).await.unwrap_or(Err(INTERRUPTED)));
        });
    }

    /// The queue keeps the order, so the request is registered by the time that this runs.
    pub fn interrupt_request(&self, id: RequestId) {
        drop(self.jobs.send(Box::new(move |mount| Box::pin(async move { mount.interrupts.remove_request(id) }))));
    }

    /// Each element is a node and the number of lookups that the kernel has dropped.
    pub fn forget_nodes(&self, nodes: Vec<(NodeId, u64)>) {
        drop(self.jobs.send(Box::new(move |mount| {
            Box::pin(async move {
                for (id, lookup_count) in nodes {
                    mount.forget_directory(id, lookup_count);
                    mount.file_nodes.forget_node(id, lookup_count);
                    mount.last_attributes.remove_node(id);
                }
            })
        })));
    }

    /// If the event loop has stopped, `task` is dropped, and its reply object answers with `EIO`.
    fn queue_task(&self, caller: Caller, task: impl AsyncFnOnce(Context, Signals) + Send + 'static) {
        let Caller { request_id, thread_id, credentials } = caller;
        drop(self.jobs.send(Box::new(move |mount| {
            let (client, interrupt) = (
                mount.client.with_credentials(credentials).with_thread(ThreadId(thread_id)),
                mount.interrupts.register_request(request_id),
            );
            let signals = Signals { runtime: client.get_runtime().clone(), thread_id, interrupt };
            Box::pin(async move {
                let previous_lookup = mount.last_lookups.take_lookup(thread_id);
                let request = mount.kernel_cache.start_request();
                mount.polling.record_request(thread_id, request.start_time);
                mount.polling.expect_event();
                task(Context { client, mount: mount.clone(), thread_id, request, previous_lookup }, signals).await;
                mount.interrupts.remove_request(request_id);
                mount.polling.expect_event();
            })
        })));
    }
}
