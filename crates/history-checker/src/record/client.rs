//! One sequential client, which times its system calls and logs each operation.
//!
//! A failed mutation has an unknown outcome if the error is `ETIMEDOUT`, or if it came after the file was opened for
//! writing: POSIX leaves the content unspecified after a failed `write`, `fsync` or `close`. Any other failure must
//! have no effect.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use nix::errno::Errno;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use super::Mount;
use crate::content::{PAGE_LENGTH, decode_content, encode_record};
use crate::event::{Call, Event, EventWriter, Microseconds, Operation, Outcome, Workload, get_site, get_time};
use crate::layout::ROOT_DIRECTORY;

/// Larger than any file of the workloads, so that one `read` returns a whole file.
pub const READ_BUFFER_LENGTH: usize = 256 * 1024;

#[derive(Clone, Copy, PartialEq)]
pub enum WriteMode {
    /// `O_TRUNC`
    Overwrite,
    /// Writes a staging file and renames it to the path.
    Replace,
    /// `O_APPEND`
    Append,
    /// `O_APPEND | O_CREAT`
    AppendOrCreate,
    /// `O_CREAT | O_EXCL`
    CreateNew,
}

#[derive(Clone)]
pub struct Client<'a> {
    pub mount_name: &'a str,
    pub mount_names: &'a [String],
    pub workload: Workload,
    pub root: PathBuf,
    pub writer: &'a EventWriter,
    pub random: Pcg64,
    last_id: u64,
}

/// The system calls of one operation.
#[derive(Default)]
pub struct SystemCalls {
    slowest: (&'static str, Microseconds),
}

impl SystemCalls {
    /// Times `function`, and converts its error to an outcome.
    pub fn run_call<T>(&mut self, name: &'static str, function: impl FnOnce() -> io::Result<T>) -> Result<T, Outcome> {
        let start = get_time();
        let result = function();
        self.slowest = std::cmp::max_by_key(self.slowest, (name, get_time() - start), |(_, duration)| *duration);
        result.map_err(|error| {
            let errno = error.raw_os_error().unwrap_or_default();
            let is_effect_possible = errno == Errno::ETIMEDOUT as i32 || matches!(name, "write" | "fsync" | "close");
            Outcome::Failed { system_call: name.into(), errno, is_effect_possible }
        })
    }

    pub fn close_file(&mut self, file: File) -> Result<(), Outcome> {
        self.run_call("close", || Ok(nix::unistd::close(file)?))
    }

    fn save_file(&mut self, path: &Path, mode: WriteMode, bytes: &[u8], use_fsync: bool) -> Result<(), Outcome> {
        let mut options = OpenOptions::new();
        match mode {
            WriteMode::Overwrite => options.write(true).truncate(true),
            WriteMode::Append => options.append(true),
            WriteMode::AppendOrCreate => options.append(true).create(true),
            WriteMode::Replace | WriteMode::CreateNew => options.write(true).create_new(true),
        };
        let mut file = self.run_call("open", || options.open(path))?;
        let mut result = self.run_call("write", || file.write_all(bytes));
        if use_fsync && result.is_ok() {
            result = self.run_call("fsync", || file.sync_all());
            // The data is saved when `fsync` returns, whatever `close` reports.
            let _ = self.close_file(file);
            return result;
        }
        result.and(self.close_file(file))
    }
}

impl<'a> Client<'a> {
    pub fn new(
        mount: &'a Mount,
        mount_names: &'a [String],
        workload: Workload,
        writer: &'a EventWriter,
        seed: u64,
    ) -> Self {
        let mount_index = mount_names.iter().position(|name| *name == mount.name).unwrap_or(mount_names.len());
        // In decimal, an id reads as the mount index, two digits for the workload, and nine for the counter.
        let last_id = (mount_index as u64 * 100 + workload as u64) * 1_000_000_000;
        let random = Pcg64::seed_from_u64(seed.rotate_left(48) ^ last_id);
        let root = mount.mount_point.join(ROOT_DIRECTORY);
        Self { mount_name: &mount.name, mount_names, workload, root, writer, random, last_id }
    }

    /// Returns an id that is unique in the cluster.
    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Returns the client's index among the mounts of its site, in an order that rotates with `round`.
    pub fn get_turn_index(&self, round: i64) -> usize {
        let site_mounts = self.mount_names.iter().filter(|name| get_site(name) == get_site(self.mount_name));
        let mount_index = site_mounts.clone().take_while(|name| *name != self.mount_name).count();
        (mount_index + round as usize) % site_mounts.count()
    }

    pub fn run_operation(
        &self,
        path: &str,
        call: Call,
        function: impl FnOnce(&mut SystemCalls, &Path) -> Result<Outcome, Outcome>,
    ) -> Result<Operation> {
        let operation = self.time_operation(path, call, function);
        self.log_operation(&operation).map(|()| operation)
    }

    pub fn log_operation(&self, operation: &Operation) -> Result<()> {
        self.writer.write_event(&Event::Operation(operation.clone()))
    }

    /// Runs an operation without logging it.
    pub fn time_operation(
        &self,
        path: &str,
        call: Call,
        function: impl FnOnce(&mut SystemCalls, &Path) -> Result<Outcome, Outcome>,
    ) -> Operation {
        let mut system_calls = SystemCalls::default();
        let start = get_time();
        let (Ok(outcome) | Err(outcome)) = function(&mut system_calls, &self.root.join(path));
        Operation {
            mount: self.mount_name.into(),
            workload: self.workload,
            path: path.into(),
            call,
            outcome,
            start,
            end: get_time(),
            slowest_system_call: (system_calls.slowest.0.into(), system_calls.slowest.1),
        }
    }

    pub fn write_record(&mut self, path: &str, mode: WriteMode, body_length: usize) -> Result<Operation> {
        let record_id = self.allocate_id();
        let bytes = encode_record(record_id, body_length);
        let use_fsync = self.random.random_bool(0.5);
        self.run_operation(path, Call::Write(record_id), |calls, path| {
            if mode == WriteMode::Replace {
                let staging_path = self.root.join(format!("staging/{record_id}"));
                calls.save_file(&staging_path, mode, &bytes, use_fsync).map_err(exclude_effect)?;
                calls.run_call("rename", || fs::rename(&staging_path, path))?;
            } else {
                calls.save_file(path, mode, &bytes, use_fsync)?;
            }
            Ok(Outcome::Done)
        })
    }

    pub fn read_file(&self, path: &str) -> Result<Operation> {
        self.run_operation(path, Call::Read, |calls, path| {
            let mut file = calls.run_call("open", || File::open(path))?;
            let mut buffer = vec![0; READ_BUFFER_LENGTH];
            let mut length = 0;
            // A `read` can be short after a transient error. It then ends at a page boundary. Any other result is final,
            // because a second `read` may return bytes of a newer version.
            loop {
                let read_length = calls.run_call("read", || file.read(&mut buffer[length..]))?;
                length += read_length;
                if read_length == 0 || length % PAGE_LENGTH != 0 {
                    return Ok(Outcome::Content(decode_content(&buffer[..length])));
                }
            }
        })
    }

    pub fn create_file(&self, path: &str) -> Result<Operation> {
        self.run_single_call(path, Call::Create, "open", |path| File::create_new(path).map(drop))
    }

    pub fn create_directory(&self, path: &str) -> Result<Operation> {
        self.run_single_call(path, Call::Create, "mkdir", |path| fs::create_dir(path))
    }

    /// Returns `None` if the `open` fails.
    pub fn open_handle(&self, path: &str, options: &OpenOptions) -> Result<Option<File>> {
        let mut handle = None;
        self.run_single_call(path, Call::Lookup, "open", |path| options.open(path).map(|file| handle = Some(file)))?;
        Ok(handle)
    }

    pub fn look_up_path(&self, path: &str) -> Result<Operation> {
        self.run_single_call(path, Call::Lookup, "lstat", |path| fs::symlink_metadata(path).map(drop))
    }

    pub fn rename_path(&self, path: &str, destination: &str) -> Result<Operation> {
        let call = Call::Rename(destination.into());
        self.run_single_call(path, call, "rename", |path| fs::rename(path, self.root.join(destination)))
    }

    pub fn unlink_file(&self, path: &str) -> Result<Operation> {
        self.run_single_call(path, Call::Unlink, "unlink", |path| fs::remove_file(path))
    }

    pub fn run_single_call(
        &self,
        path: &str,
        call: Call,
        name: &'static str,
        function: impl FnOnce(&Path) -> io::Result<()>,
    ) -> Result<Operation> {
        self.run_operation(path, call, |calls, path| calls.run_call(name, || function(path)).map(|()| Outcome::Done))
    }
}

/// Marks a failure that came before the operation touched its path.
fn exclude_effect(mut outcome: Outcome) -> Outcome {
    if let Outcome::Failed { is_effect_possible, .. } = &mut outcome {
        *is_effect_possible = false;
    }
    outcome
}
