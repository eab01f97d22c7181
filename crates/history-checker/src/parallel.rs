//! Scoped threads that return errors.

use anyhow::Result;

/// Calls `function` for each item on its own thread, waits for all, and returns the results in order.
pub fn map_in_parallel<Item: Send, Output: Send>(
    items: impl IntoIterator<Item = Item>,
    function: impl Fn(Item) -> Result<Output> + Sync,
) -> Result<Vec<Output>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| function(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("no thread panics")).collect()
    })
}

/// Runs two functions concurrently, and waits for both.
pub fn run_both(first: impl FnOnce() -> Result<()> + Send, second: impl FnOnce() -> Result<()>) -> Result<()> {
    std::thread::scope(|scope| {
        let thread = scope.spawn(first);
        second().and(thread.join().expect("no thread panics"))
    })
}
