//! Processes append numbered records to one file, without a lock.
//!
//! A read must return each record that was saved before it, no record twice, and those of a descriptor in order.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use pandofs_client::OpenOptions;
use pandofs_vfs::Error;
use pandofs_vfs::fake::MAX_WRITE_BYTES;

use super::process::{MAX_FILE_BYTES, Process};
use crate::random::Random;

pub(super) const PATH: &str = "log/file";
/// Only the first records can be long, which keeps the reads fast.
const MAX_LONG_RECORD_INDEX: usize = 40;

struct Record {
    text: String,
    /// The index of the first record of its descriptor.
    first_index: usize,
    is_saved: bool,
}

#[derive(Default)]
pub(super) struct SharedLog(RefCell<Vec<Record>>);

impl SharedLog {
    pub async fn append_records(&self, process: &Process) -> Result<(), Error> {
        let file =
            process.open_file(PATH, process.choose(&[OpenOptions::WRITE, OpenOptions::READ_WRITE]), true).await?;
        let mut indexes = Vec::new();
        for _ in 0..process.choose(&[1, 2, 6]) {
            let index = self.0.borrow().len();
            let is_long = index < MAX_LONG_RECORD_INDEX && process.generate_bool(10);
            let text = format!(
                "<{index}:{}>",
                ".".repeat(if is_long { MAX_WRITE_BYTES } else { process.generate_index(200) })
            );
            indexes.push(index);
            self.0.borrow_mut().push(Record { text: text.clone(), first_index: indexes[0], is_saved: false });
            process.log_edit(format_args!("appends record {index} of {} bytes", text.len()));
            file.write_at(0, text.as_bytes()).await?;
            process.run.last_appending_mount.set(std::rc::Rc::as_ptr(&process.kernel));
            process.sleep_randomly().await;
            if process.generate_bool(20) {
                file.sync().await?;
                self.record_save(&indexes);
            }
        }
        file.close().await.map(|()| self.record_save(&indexes))
    }

    fn record_save(&self, indexes: &[usize]) {
        indexes.iter().for_each(|&index| self.0.borrow_mut()[index].is_saved = true);
    }

    pub async fn check_file(&self, process: &Process) -> Result<(), Error> {
        let file = process.open_file(PATH, OpenOptions::READ, false).await?;
        for _ in 0..process.choose(&[1, 4]) {
            let saved = self
                .0
                .borrow()
                .iter()
                .enumerate()
                .filter(|(_, record)| record.is_saved)
                .map(|(index, _)| index)
                .collect();
            let content = file.read_at(0, MAX_FILE_BYTES).await?;
            self.check_content(&String::from_utf8_lossy(&content), saved, process);
            process.sleep_randomly().await;
        }
        file.close().await
    }

    fn check_content(&self, content: &str, mut missing: BTreeSet<usize>, process: &Process) {
        let (records, id, mut last_indexes) = (self.0.borrow(), process.id, BTreeMap::new());
        assert_eq!(content.find('\0'), None, "process {id} reads a zero in the log of {} bytes", content.len());
        // A read beside an append can end within a record, as on a local disk.
        for part in content[..content.rfind('>').map_or(0, |offset| offset + 1)].split('<').skip(1) {
            let index = part.split_once(':').and_then(|(index, _)| index.parse::<usize>().ok());
            let index = index.unwrap_or_else(|| panic!("process {id} reads the malformed record {part:.20}"));
            let Record { text, first_index, .. } = &records[index];
            // An append of several requests can have lost its delegation between two.
            let may_be_split = !process.run.is_undisturbed();
            let is_whole = if process.run.is_undisturbed() { part == &text[1..] } else { part.starts_with(&text[1..]) };
            assert!(
                is_whole || text.len() > MAX_WRITE_BYTES && may_be_split,
                "process {id} reads a part of record {index}"
            );
            let previous = last_indexes.insert(first_index, index);
            assert!(previous < Some(index), "process {id} reads record {index} after record {previous:?}");
            missing.remove(&index);
        }
        assert!(missing.is_empty(), "process {id} does not read the saved records {missing:?}");
    }
}
