//! Tasks whose result several callers await.

use std::cell::{Cell, RefCell};
use std::future::{Future, pending};
use std::hash::Hash;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::Shared;
use pandofs_runtime::{HashMap, SharedRuntime};
use tokio::sync::oneshot;

/// The result of a task that keeps running when its handles are dropped.
#[derive(Clone)]
pub struct TaskHandle<V>(Shared<oneshot::Receiver<V>>);

impl<V: Clone + 'static> TaskHandle<V> {
    pub fn spawn(runtime: &SharedRuntime, task: impl Future<Output = V> + 'static) -> Self {
        let (sender, handle) = Self::create_pending();
        runtime.spawn(async move { drop(sender.send(task.await)) });
        handle
    }

    /// A handle whose result the caller provides.
    pub fn create_pending() -> (oneshot::Sender<V>, Self) {
        let (sender, receiver) = oneshot::channel();
        (sender, Self(receiver.shared()))
    }

    pub async fn join(self) -> V {
        match self.0.await {
            Ok(value) => value,
            // The runtime is stopping, and is about to drop the caller too.
            Err(_) => pending().await,
        }
    }
}

#[derive(Clone)]
struct Task<V> {
    handle: TaskHandle<V>,
    /// Each waiter of [`SingleFlight::run_while_awaited`] holds a reference, and sets the flag when it starts.
    was_awaited: Rc<Cell<bool>>,
}

/// Runs at most one task per key at a time.
pub struct SingleFlight<K, V> {
    runtime: SharedRuntime,
    tasks: Rc<RefCell<HashMap<K, Task<V>>>>,
}

impl<K: Clone + Eq + Hash + 'static, V: Clone + 'static> SingleFlight<K, V> {
    pub fn new(runtime: SharedRuntime) -> Self {
        Self { runtime, tasks: Rc::default() }
    }

    pub fn get_task_count(&self) -> usize {
        self.tasks.borrow().len()
    }

    pub fn find_task(&self, key: &K) -> Option<TaskHandle<V>> {
        self.tasks.borrow().get(key).map(|task| task.handle.clone())
    }

    /// Spawns `task`, unless one is running for `key`.
    pub fn start_task(&self, key: K, task: impl Future<Output = V> + 'static) -> TaskHandle<V> {
        self.find_task(&key).unwrap_or_else(|| {
            let (tasks, finished_key) = (self.tasks.clone(), key.clone());
            let task = task.inspect(move |_| drop(tasks.borrow_mut().remove(&finished_key)));
            let handle = TaskHandle::spawn(&self.runtime, task);
            self.tasks.borrow_mut().insert(key, Task { handle: handle.clone(), was_awaited: Rc::default() });
            handle
        })
    }

    /// Joins the task for `key`, or spawns `task`. It is dropped once it has had no waiter for about `timeout`.
    pub async fn run_while_awaited(&self, key: K, timeout: Duration, task: impl Future<Output = V> + 'static) -> V {
        let create_task = || {
            let ((sender, handle), was_awaited) = (TaskHandle::create_pending(), Rc::new(Cell::new(true)));
            let (runtime, tasks, key, flag) =
                (self.runtime.clone(), self.tasks.clone(), key.clone(), was_awaited.clone());
            self.runtime.spawn(async move {
                let mut task = pin!(task);
                // This task and the table hold the other two references.
                while flag.replace(Rc::strong_count(&flag) > 2) || flag.get() {
                    if let Ok(value) = runtime.run_with_timeout(timeout, &mut task).await {
                        drop(sender.send(value));
                        break;
                    }
                }
                tasks.borrow_mut().remove(&key);
            });
            Task { handle, was_awaited }
        };
        let Task { handle, was_awaited } =
            self.tasks.borrow_mut().entry(key.clone()).or_insert_with(create_task).clone();
        was_awaited.set(true);
        handle.join().await
    }
}
