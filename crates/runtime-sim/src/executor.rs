//! Tasks and timed events in virtual time.
//!
//! Tasks run in the order of their wake-ups, and time advances only when none is runnable. Tasks and events belong to a
//! process: they are deferred while it is paused and dropped when it is killed. Their destructors can call back into
//! the executor, so nothing is dropped or run under a borrow.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::{BTreeMap, VecDeque};
use std::future::Future;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use pandofs_runtime::{HashMap, LocalBoxFuture};

use crate::meter::{Meter, Thread};
use crate::random::Random;

pub(crate) type ProcessId = usize;
type TaskId = u64;
type Action = Box<dyn FnOnce()>;
/// The due time, then the order of scheduling.
type EventKey = (Duration, u64);

/// The payload with which [`request_restart`] unwinds.
struct RestartRequest;

/// Ends the running process at once, like `execve`, and calls its [restart handler](crate::Process::set_restart_handler).
pub fn request_restart() {
    resume_unwind(Box::new(RestartRequest));
}

enum ProcessState {
    Running,
    Paused { deferred_tasks: Vec<TaskId>, deferred_actions: Vec<Action> },
    Killed,
}

enum Event {
    Wake(Waker),
    Run(ProcessId, Action),
}

struct Task {
    process: ProcessId,
    future: LocalBoxFuture<'static, ()>,
    waker: Arc<TaskWaker>,
}

struct TaskWaker {
    task: TaskId,
    is_queued: AtomicBool,
    run_queue: Arc<Mutex<VecDeque<TaskId>>>,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, Ordering::Relaxed) {
            self.run_queue.lock().expect("run queue is not poisoned").push_back(self.task);
        }
    }
}

pub(crate) struct Executor {
    now: Cell<Duration>,
    random: RefCell<Random>,
    last_id: Cell<u64>,
    trace_digest: Cell<u64>,
    processes: RefCell<Vec<ProcessState>>,
    tasks: RefCell<HashMap<TaskId, Task>>,
    run_queue: Arc<Mutex<VecDeque<TaskId>>>,
    events: RefCell<BTreeMap<EventKey, Event>>,
    pub restart_handlers: RefCell<HashMap<ProcessId, Action>>,
    pub meter: Meter,
}

impl Executor {
    pub fn new(seed: u64) -> Self {
        Self {
            now: Cell::default(),
            random: RefCell::new(Random(seed)),
            last_id: Cell::default(),
            trace_digest: Cell::default(),
            processes: RefCell::default(),
            tasks: RefCell::default(),
            run_queue: Arc::default(),
            events: RefCell::default(),
            restart_handlers: RefCell::default(),
            meter: Meter::default(),
        }
    }

    pub fn get_time(&self) -> Duration {
        self.now.get()
    }

    pub fn borrow_random(&self) -> RefMut<'_, Random> {
        self.random.borrow_mut()
    }

    pub fn get_trace_digest(&self) -> u64 {
        self.trace_digest.get()
    }

    pub fn record_trace(&self, value: u64) {
        self.trace_digest.set(Random(self.trace_digest.get() ^ value).generate());
    }

    pub fn generate_id(&self) -> u64 {
        self.last_id.set(self.last_id.get() + 1);
        self.last_id.get()
    }

    pub fn create_process(&self) -> ProcessId {
        let mut processes = self.processes.borrow_mut();
        processes.push(ProcessState::Running);
        processes.len() - 1
    }

    pub fn is_alive(&self, process: ProcessId) -> bool {
        !matches!(self.processes.borrow()[process], ProcessState::Killed)
    }

    pub fn kill_process(&self, process: ProcessId) {
        let _state = std::mem::replace(&mut self.processes.borrow_mut()[process], ProcessState::Killed);
        let _handler = self.restart_handlers.borrow_mut().remove(&process);
        let mut tasks: Vec<_> = self.tasks.borrow_mut().extract_if(|_, task| task.process == process).collect();
        tasks.sort_by_key(|&(id, _)| id);
    }

    pub fn pause_process(&self, process: ProcessId) {
        if let state @ ProcessState::Running = &mut self.processes.borrow_mut()[process] {
            *state = ProcessState::Paused { deferred_tasks: Vec::new(), deferred_actions: Vec::new() };
        }
    }

    pub fn resume_process(&self, process: ProcessId) {
        let state = &mut self.processes.borrow_mut()[process];
        let ProcessState::Paused { deferred_tasks, deferred_actions } = state else { return };
        self.run_queue.lock().expect("run queue is not poisoned").extend(deferred_tasks.drain(..));
        for action in deferred_actions.drain(..) {
            self.insert_event(self.get_time(), Event::Run(process, action));
        }
        *state = ProcessState::Running;
    }

    pub fn spawn_task(&self, process: ProcessId, future: LocalBoxFuture<'static, ()>) {
        if self.is_alive(process) {
            let task = self.generate_id();
            let waker = Arc::new(TaskWaker { task, is_queued: false.into(), run_queue: self.run_queue.clone() });
            waker.wake_by_ref();
            self.tasks.borrow_mut().insert(task, Task { process, future, waker });
        }
    }

    pub fn schedule_action(&self, process: ProcessId, time: Duration, action: impl FnOnce() + 'static) {
        if self.is_alive(process) {
            self.insert_event(time, Event::Run(process, Box::new(action)));
        }
    }

    pub fn sleep(self: &Rc<Self>, duration: Duration) -> Sleep {
        Sleep { executor: self.clone(), key: (self.get_time().saturating_add(duration), self.generate_id()) }
    }

    /// Polls one task or fires one event. Returns false if there is neither.
    pub fn run_step(&self) -> bool {
        let task = self.run_queue.lock().expect("run queue is not poisoned").pop_front();
        if let Some(task) = task {
            self.poll_task(task);
            return true;
        }
        let Some(((time, _), event)) = self.events.borrow_mut().pop_first() else { return false };
        self.now.set(time.max(self.get_time()));
        self.record_trace(time.as_nanos() as u64);
        match event {
            Event::Wake(waker) => waker.wake(),
            Event::Run(process, action) => self.run_action(process, action),
        }
        true
    }

    pub fn clear_events(&self) {
        drop(self.events.take());
    }

    fn insert_event(&self, time: Duration, event: Event) {
        self.events.borrow_mut().insert((time, self.generate_id()), event);
    }

    fn run_action(&self, process: ProcessId, action: Action) {
        if let ProcessState::Paused { deferred_actions, .. } = &mut self.processes.borrow_mut()[process] {
            return deferred_actions.push(action);
        }
        if self.is_alive(process) {
            self.run_in_process(process, action);
        }
    }

    /// `None` if `code` has requested a restart.
    pub fn run_in_process<T>(&self, process: ProcessId, code: impl FnOnce() -> T) -> Option<T> {
        match self.meter.measure_run(process, Thread::EventLoop, || catch_unwind(AssertUnwindSafe(code))) {
            Ok(output) => Some(output),
            Err(payload) if payload.is::<RestartRequest>() => {
                let handler = self.restart_handlers.borrow_mut().remove(&process);
                handler.into_iter().for_each(|handler| handler());
                None
            }
            Err(payload) => resume_unwind(payload),
        }
    }

    fn poll_task(&self, id: TaskId) {
        let Some(mut task) = self.tasks.borrow_mut().remove(&id) else { return };
        if let ProcessState::Paused { deferred_tasks, .. } = &mut self.processes.borrow_mut()[task.process] {
            deferred_tasks.push(id);
            self.tasks.borrow_mut().insert(id, task);
            return;
        }
        self.record_trace(id);
        task.waker.is_queued.store(false, Ordering::Relaxed);
        let waker = Waker::from(task.waker.clone());
        let poll = self.run_in_process(task.process, || task.future.as_mut().poll(&mut Context::from_waker(&waker)));
        if poll == Some(Poll::Pending) && self.is_alive(task.process) {
            self.tasks.borrow_mut().insert(id, task);
        }
    }
}

pub(crate) struct Sleep {
    executor: Rc<Executor>,
    key: EventKey,
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.executor.get_time() >= self.key.0 {
            return Poll::Ready(());
        }
        self.executor.events.borrow_mut().insert(self.key, Event::Wake(context.waker().clone()));
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.executor.events.borrow_mut().remove(&self.key);
    }
}
