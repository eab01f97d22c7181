//! Reads the files in `/proc` that wait for an `execve`, which can itself be waiting for the reply to a `close`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use pandofs_runtime::SharedRuntime;
use tokio::sync::Semaphore;

/// A small part of a mount's blocking threads.
pub(crate) const MAX_READER_THREAD_COUNT: usize = 64;

pub(crate) struct ProcessFileReader {
    /// A read keeps its blocking thread after its timeout, and that `close` needs one too.
    permits: Arc<Semaphore>,
    timeout: Duration,
}

impl ProcessFileReader {
    pub fn new(max_thread_count: usize, timeout: Duration) -> Self {
        Self { permits: Arc::new(Semaphore::new(max_thread_count)), timeout }
    }

    /// Returns `None` after an error or the timeout.
    pub async fn parse_file<T: Send + 'static>(
        &self,
        runtime: &SharedRuntime,
        path: PathBuf,
        parse: fn(&str) -> T,
    ) -> Option<T> {
        self.run_read(runtime, move || std::fs::read(path).map(|bytes| parse(&String::from_utf8_lossy(&bytes)))).await
    }

    /// Like [`Self::parse_file`], for any other read.
    pub async fn run_read<T: Send + 'static>(
        &self,
        runtime: &SharedRuntime,
        read: impl FnOnce() -> std::io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let read = async {
            let permit = self.permits.clone().acquire_owned().await;
            let read_file = move || {
                let _permit = permit;
                read()
            };
            runtime.run_blocking(read_file).await
        };
        runtime.run_with_timeout(self.timeout, read).await.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn blocked_reads_leave_threads_for_other_work() {
        pandofs_runtime_host::run_on_runtime(async |runtime| {
            let (reader, (pipe, writer)) =
                (ProcessFileReader::new(2, Duration::from_millis(5)), std::io::pipe().unwrap());
            for _ in 0..64 {
                let path = format!("/proc/self/fd/{}", pipe.as_raw_fd());
                assert_eq!(reader.parse_file(&runtime, path.into(), str::len).await, None);
            }
            let result = runtime.run_with_timeout(Duration::from_secs(30), runtime.run_blocking(|| ())).await;
            drop(writer);
            assert!(result.is_ok());
        });
    }
}
