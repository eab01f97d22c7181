//! Processes write, truncate and map one file under an exclusive lock, and compare it with a reference file in memory.
//!
//! Edits that no `fsync` or unlock has confirmed may be saved in part. Until the next confirmation, the reference therefore has
//! several states, and each byte must be that of one of them.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use pandofs_client::{FileLock, LockOwner, LockRange, OpenOptions};
use pandofs_runtime::probe;
use pandofs_vfs::Error;
use pandofs_vfs::fake::{Descriptor, FakeMount};

use super::process::{MAX_FILE_BYTES, Process};
use crate::random::Random;

pub(super) const PATH: &str = "locked/file";
const MAX_OFFSET: usize = 10_000;

#[derive(Default)]
struct Reference {
    saved: Vec<u8>,
    unsaved_states: Vec<Vec<u8>>,
    /// The number of the latest critical section.
    section_number: u64,
    /// The evictions before that section has asked for its lock, and before it has started.
    eviction_counts: (u64, u64),
    /// Its mount, until it starts to unlock.
    locking_mount: Option<Weak<FakeMount>>,
}

impl Reference {
    fn check_content(&self, content: &[u8], process: &Process) {
        let states = || self.unsaved_states.iter().chain([&self.saved]);
        let is_size_valid =
            states().any(|state| state.len() <= content.len()) && states().any(|state| state.len() >= content.len());
        let is_byte_valid =
            |offset: usize| states().any(|state| state.get(offset).copied().unwrap_or(0) == content[offset]);
        let wrong_offset = (0..content.len()).find(|&offset| !is_byte_valid(offset));
        assert!(
            is_size_valid && wrong_offset.is_none(),
            "process {} reads {} bytes under its lock; the reference has {:?}, and first differs at {wrong_offset:?}",
            process.id,
            content.len(),
            Vec::from_iter(states().map(Vec::len))
        );
        probe!("simulator.reference_file_compared" if self.unsaved_states.is_empty());
    }
}

#[derive(Default)]
pub(super) struct LockedFile(RefCell<Reference>);

/// The time for which one process believes that it has the lock.
struct Section<'a> {
    reference: &'a RefCell<Reference>,
    process: &'a Process,
    file: &'a Descriptor,
    number: u64,
    content: Vec<u8>,
    /// It has changed the file after a later section has started.
    has_late_edit: bool,
    /// The same for a store to the mapping.
    has_late_store: bool,
}

impl LockedFile {
    pub async fn run_step(&self, process: &Process) -> Result<(), Error> {
        let file = process.open_file(PATH, OpenOptions::READ_WRITE, false).await?;
        let owner = LockOwner::Fcntl(process.id.into());
        let lock = FileLock { owner, range: LockRange::WHOLE_FILE, is_exclusive: true, pid: process.id };
        for _ in 0..process.choose(&[1, 1, 3]) {
            let earlier_eviction_count = process.run.get_eviction_count();
            match file.take_lock(lock, process.generate_bool(80)).await {
                Err(Error::Client(pandofs_client::Error::Locked)) => file.take_lock(lock, true).await?,
                result => result?,
            }
            let content = read_content(process, &file).await?;
            let mut section = self.start_section(process, &file, content, earlier_eviction_count);
            if let Some(section) = &mut section {
                let result = section.make_edits().await;
                if section.is_latest() {
                    self.0.borrow_mut().locking_mount = None;
                }
                result?;
            }
            file.unlock_range(owner, lock.range).await?;
            section.iter().for_each(|section| section.record_save(false));
            process.sleep_randomly().await;
        }
        file.close().await
    }

    /// Returns `None` if the lock can have been lost already, to a section that has started since the call for it.
    fn start_section<'a>(
        &'a self,
        process: &'a Process,
        file: &'a Descriptor,
        content: Vec<u8>,
        earlier_eviction_count: u64,
    ) -> Option<Section<'a>> {
        let (mut reference, eviction_count) = (self.0.borrow_mut(), process.run.get_eviction_count());
        process.log_event(format_args!("has the lock, and has read {} bytes", content.len()));
        if reference.eviction_counts.1 > earlier_eviction_count {
            return None;
        }
        let is_free = reference.locking_mount.is_none() || eviction_count > reference.eviction_counts.0;
        assert!(is_free, "process {} has got an exclusive lock that another holds", process.id);
        reference.check_content(&content, process);
        reference.section_number += 1;
        reference.eviction_counts = (earlier_eviction_count, eviction_count);
        reference.locking_mount = Some(Rc::downgrade(&process.kernel));
        Some(Section {
            reference: &self.0,
            process,
            file,
            number: reference.section_number,
            content,
            has_late_edit: false,
            has_late_store: false,
        })
    }

    pub fn record_crash(&self, kernel: &Rc<FakeMount>) {
        self.0.borrow_mut().locking_mount.take_if(|mount| mount.as_ptr() == Rc::as_ptr(kernel));
    }
}

impl Section<'_> {
    fn is_latest(&self) -> bool {
        self.reference.borrow().section_number == self.number
    }

    async fn make_edits(&mut self) -> Result<(), Error> {
        let (process, file) = (self.process, self.file);
        for _ in 0..process.generate_index(6) {
            let (offset, value) = (process.generate_index(MAX_OFFSET), 1 + process.generate_index(255) as u8);
            match process.generate_index(9) {
                kind @ 0..=2 => {
                    let offset = if kind == 0 { self.content.len().min(MAX_OFFSET) } else { offset };
                    let data = vec![value; process.choose(&[1, 100, 4096, 9000])];
                    process.log_edit(format_args!("writes {} bytes at {offset}", data.len()));
                    self.record_edit(|content| {
                        content.resize(content.len().max(offset + data.len()), 0);
                        content[offset..][..data.len()].copy_from_slice(&data);
                    });
                    file.write_at(offset as u64, &data).await?;
                }
                3 => {
                    let size = process.choose(&[0, offset, offset]);
                    process.log_edit(format_args!("sets the size {size}"));
                    self.record_edit(|content| content.resize(size, 0));
                    file.set_size(size as u64).await?;
                }
                4 | 5 if offset < self.content.len() && file.is_mappable() => {
                    process.log_edit(format_args!("stores at {offset}"));
                    let had_late_edit = self.has_late_edit;
                    self.record_edit(|content| content[offset] = value);
                    self.has_late_store |= std::mem::replace(&mut self.has_late_edit, had_late_edit);
                    if !file.store_byte(offset as u64, |_| value).await? {
                        assert!(!self.is_latest(), "the kernel of process {} has a size below {offset}", process.id);
                        return Err(Error::RetiredNode);
                    }
                }
                6 => {
                    file.sync().await?;
                    self.record_save(true);
                }
                7 if process.generate_bool(50) => file.start_write_back().await,
                7 => file.drop_clean_pages(),
                _ => {
                    let (size, content) = (file.seek_end().await?, read_content(process, file).await?);
                    let is_equal = size == self.content.len() as u64 && content == self.content;
                    assert!(is_equal || !self.is_latest(), "process {} does not read its own edits", process.id);
                }
            }
            process.sleep_randomly().await;
        }
        Ok(())
    }

    fn record_edit(&mut self, edit: impl FnOnce(&mut Vec<u8>)) {
        let previous = self.content.clone();
        edit(&mut self.content);
        match self.is_latest() {
            true => self.reference.borrow_mut().unsaved_states.push(self.content.clone()),
            false => self.has_late_edit |= self.content != previous,
        }
    }

    fn record_save(&self, is_sync: bool) {
        self.process.log_event(format_args!("has saved its edits"));
        assert!(
            !(self.has_late_edit || self.has_late_store && is_sync),
            "process {} has saved an edit after it lost its lock",
            self.process.id
        );
        if self.is_latest() {
            let mut reference = self.reference.borrow_mut();
            (reference.saved, reference.unsaved_states) = (self.content.clone(), Vec::new());
        }
    }
}

async fn read_content(process: &Process, file: &Descriptor) -> Result<Vec<u8>, Error> {
    if file.is_mappable() && process.generate_bool(50) {
        file.seek_end().await?;
        return file.load_bytes(0, MAX_FILE_BYTES).await;
    }
    file.read_at(0, MAX_FILE_BYTES).await
}
