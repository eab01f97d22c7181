//! Writes that one thread sorts and compresses, and that any number of tables adopt without touching a row.
//!
//! | Part | Content |
//! |---|---|
//! | For each family, ascending | the file of a run (see `run`) |
//! | Header | the encoded [`Header`], checksum |
//! | Footer | the length of the header, as a little-endian `u32` |

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_runtime::codec::{decode, encode_into};
use pandofs_runtime::disk::File;
use serde::{Deserialize, Serialize};

use crate::lsm::block::StoredRow;
use crate::lsm::checksum::{append_checksum, create_corruption_error, verify_checksum};
use crate::lsm::cursor::visit_rows;
use crate::lsm::directory::RunId;
use crate::lsm::family::KeyFamily;
use crate::lsm::history_view::Installation;
use crate::lsm::installed::{InstalledFile, InstalledRun};
use crate::lsm::run::Run;
use crate::lsm::run_writer::{BLOCK_BYTES, RunOptions, RunWriter};
use crate::{Change, HistoryKey, HistoryTags, KeyHead, KeyRange, LOG_TAG, ScanLimit, WriteId, WriteKind};

#[derive(Serialize, Deserialize)]
struct Header {
    history_tags: HistoryTags,
    row_count: u64,
    files: Vec<FileHeader>,
}

#[derive(Serialize, Deserialize)]
struct FileHeader {
    family: KeyFamily,
    length: usize,
    /// See [`Installation::deletion_count`].
    deletion_count: u64,
}

/// The net effect of some puts and deletions. See [`crate::Table::install_run`].
#[derive(Clone)]
pub struct PreparedRun {
    bytes: Bytes,
    header: Arc<Header>,
    files: Vec<(Bytes, Arc<Run>)>,
}

impl PreparedRun {
    /// `writes` are the key, kind and value of each write, oldest first. `history_tags` select the rows that get history.
    ///
    /// # Panics
    ///
    /// If one of `writes` is a delta, or writes a log row or a history row.
    pub fn build<'a>(
        writes: impl IntoIterator<Item = (&'a [u8], WriteKind, &'a [u8])>,
        history_tags: HistoryTags,
    ) -> Self {
        let convert = |(key, kind, value): (&'a [u8], _, _)| {
            let is_reserved = key.first() == Some(&LOG_TAG) || HistoryKey::has_history_tag(key);
            assert!(kind != WriteKind::Delta && !is_reserved, "a run cannot hold the {kind:?} of the key {key:02x?}");
            Change { key, value: (kind != WriteKind::Delete).then_some(value), is_new: kind == WriteKind::Insert }
        };
        let changes = Vec::from_iter(writes.into_iter().map(convert));
        let mut order = Vec::from_iter(changes.iter().map(|change| (KeyHead::new(change.key), change)));
        let compare = |left: &(KeyHead, &Change), right: &(KeyHead, &Change)| {
            left.0.cmp(&right.0).then_with(|| KeyHead::get_tail(left.1.key).cmp(KeyHead::get_tail(right.1.key)))
        };
        order.sort_by(compare);
        let mut header = Header { history_tags, row_count: 0, files: Vec::new() };
        let mut bytes = Vec::new();
        let get_family = |(head, _): &(KeyHead, &Change)| KeyFamily::new(&[head.get_tag()]);
        for rows in order.chunk_by(|left, right| get_family(left) == get_family(right)) {
            let mut writer =
                RunWriter::new(None, RunOptions { is_oldest: false, is_compressed: true, block_bytes: BLOCK_BYTES });
            let mut deletion_count = 0;
            for writes in rows.chunk_by(|left, right| compare(left, right).is_eq()) {
                let change = Change { is_new: writes[0].1.is_new, ..*writes[writes.len() - 1].1 };
                if change.value.is_some() || !change.is_new {
                    header.row_count += 1;
                    deletion_count += u64::from(change.value.is_none() && history_tags.contains_key(change.key));
                    writer.add_row(StoredRow { change, is_compressed: false }).expect("the run is in memory");
                }
            }
            if let Some(file) = writer.finish_in_memory() {
                header.files.push(FileHeader { family: get_family(&rows[0]), length: file.len(), deletion_count });
                bytes.extend_from_slice(&file);
            }
        }
        let header_start = bytes.len();
        encode_into(&header, &mut bytes);
        append_checksum(&mut bytes, header_start);
        bytes.extend_from_slice(&((bytes.len() - header_start) as u32).to_le_bytes());
        Self::from_bytes(bytes.into()).expect("the run was just encoded")
    }

    /// It shares `bytes`. It verifies everything but the blocks of rows, which each read verifies.
    pub fn from_bytes(bytes: Bytes) -> io::Result<Self> {
        let corrupt = || create_corruption_error("the header of a prepared run");
        let (body, footer) = bytes.split_last_chunk().ok_or_else(corrupt)?;
        let header_start = body.len().checked_sub(u32::from_le_bytes(*footer) as usize).ok_or_else(corrupt)?;
        let header = verify_checksum(&body[header_start..]).and_then(|header| decode::<Header>(header).ok());
        let header = header.filter(|each| each.files.iter().map(|file| file.length).sum::<usize>() == header_start);
        let (header, mut remainder) = (header.ok_or_else(corrupt)?, bytes.clone());
        let load_file = |file: &FileHeader| {
            let bytes = remainder.split_to(file.length);
            Ok((bytes.clone(), Arc::new(Run::load(RunId::default(), Arc::new(MemoryFile(bytes)))?)))
        };
        let files = header.files.iter().map(load_file).collect::<io::Result<_>>()?;
        Ok(Self { bytes, header: Arc::new(header), files })
    }

    pub fn to_bytes(&self) -> Bytes {
        self.bytes.clone()
    }

    pub fn get_row_count(&self) -> u64 {
        self.header.row_count
    }

    /// The key, kind and value of the first writes in `range`, in ascending key order. It panics if a block is corrupt.
    pub fn scan_writes(&self, range: &KeyRange, limit: ScanLimit) -> Vec<(Bytes, WriteKind, Bytes)> {
        let (mut writes, mut byte_count) = (Vec::new(), 0);
        let result = visit_rows(self.files.iter().map(|(_, run)| &**run), range, |row| {
            if limit.is_reached_at(writes.len(), byte_count) {
                return Ok(ControlFlow::Break(()));
            }
            let value = Bytes::from(row.unpack_value()?.unwrap_or_default().into_owned());
            byte_count += row.change.key.len() + value.len();
            writes.push((Bytes::copy_from_slice(row.change.key), row.change.get_kind(), value));
            Ok(ControlFlow::Continue(()))
        });
        let _ = result.unwrap_or_else(|error| panic!("cannot read a prepared run: {error}"));
        writes
    }

    pub(crate) fn create_installed_run(&self, WriteId { timestamp, index, .. }: WriteId) -> InstalledRun {
        let files = self.header.files.iter().zip(&self.files).map(|(header, (bytes, rows))| {
            let FileHeader { family, deletion_count, .. } = *header;
            let history = Installation { tags: self.header.history_tags, timestamp, index, deletion_count };
            InstalledFile { family, bytes: bytes.clone(), rows: rows.clone(), history: history.create_view(rows) }
        });
        InstalledRun { files: files.collect(), byte_count: self.bytes.len() }
    }
}

struct MemoryFile(Bytes);

impl File for MemoryFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let bytes = self.0.get(offset as usize..).and_then(|bytes| bytes.get(..buffer.len()));
        bytes.map(|bytes| buffer.copy_from_slice(bytes)).ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.len() as u64)
    }

    fn set_length(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync_data(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
