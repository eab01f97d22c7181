//! Tasks whose result several callers await.

use std::cell::RefCell;
use std::future::{Future, pending};
use std::hash::Hash;
use std::rc::Rc;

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

/// Runs at most one task per key at a time.
pub struct SingleFlight<K, V> {
    runtime: SharedRuntime,
    tasks: Rc<RefCell<HashMap<K, TaskHandle<V>>>>,
}

impl<K: Clone + Eq + Hash + 'static, V: Clone + 'static> SingleFlight<K, V> {
    pub fn new(runtime: SharedRuntime) -> Self {
        Self { runtime, tasks: Rc::default() }
    }

    pub fn get_task_count(&self) -> usize {
        self.tasks.borrow().len()
    }

    pub fn find_task(&self, key: &K) -> Option<TaskHandle<V>> {
        self.tasks.borrow().get(key).cloned()
    }

    /// Spawns `task`, unless one is running for `key`.
    pub fn start_task(&self, key: K, task: impl Future<Output = V> + 'static) -> TaskHandle<V> {
        self.find_task(&key).unwrap_or_else(|| {
            let (tasks, finished_key) = (self.tasks.clone(), key.clone());
            let task = task.inspect(move |_| drop(tasks.borrow_mut().remove(&finished_key)));
            let handle = TaskHandle::spawn(&self.runtime, task);
            self.tasks.borrow_mut().insert(key, handle.clone());
            handle
        })
    }
}
