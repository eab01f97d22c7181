//! Registers that are overwritten in place, with the same size, and read through handles that stay open.
//!
//! A read is an `fstat` and then one pass over the kernel's pages, and must obey the same rules as one after an `open`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;

use anyhow::Result;
use nix::sys::mman::ProtFlags;
use rand::RngExt;

use super::client::Client;
use super::mapping::Mapping;
use super::workloads::choose_mount;
use crate::content::{decode_content, encode_record};
use crate::event::{Call, Outcome};
use crate::layout::{UPDATE_BODY_LENGTH, UPDATE_SUFFIX, get_register_path};

/// Keeps the writes of all registers within the disk use of a run.
const WRITE_PROBABILITY: f64 = 0.1;

/// `handles` holds the client's open registers, by path.
pub fn run_handle_step(client: &mut Client, handles: &mut BTreeMap<String, File>) -> Result<()> {
    let path = get_register_path(choose_mount(client), UPDATE_SUFFIX);
    let read_pages = [read_at_start, read_by_mapping, read_by_splice][client.random.random_range(0..3)];
    client.run_operation(&path, Call::Read, |calls, full_path| {
        if !handles.contains_key(&path) {
            handles.insert(path.clone(), calls.run_call("open", || File::open(full_path))?);
        }
        let size = calls.run_call("fstat", || handles[&path].metadata())?.len() as usize;
        Ok(Outcome::Content(decode_content(&calls.run_call("read", || read_pages(&handles[&path], size))?)))
    })?;
    if client.random.random_bool(WRITE_PROBABILITY) {
        let (path, record_id) = (get_register_path(client.mount_name, UPDATE_SUFFIX), client.allocate_id());
        let write = client.run_operation(&path, Call::Write(record_id), |calls, path| {
            let file = calls.run_call("open", || File::options().write(true).open(path))?;
            let result =
                calls.run_call("write", || file.write_all_at(&encode_record(record_id, UPDATE_BODY_LENGTH), 0));
            result.and(calls.close_file(file)).map(|()| Outcome::Done)
        })?;
        // An open handle would keep the edits that could not be saved, which only this mount sees.
        if !write.is_acknowledged() {
            handles.remove(&path);
        }
    }
    Ok(())
}

fn read_at_start(file: &File, size: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; size];
    file.read_exact_at(&mut bytes, 0).map(|()| bytes)
}

fn read_by_mapping(file: &File, size: usize) -> io::Result<Vec<u8>> {
    Mapping::new(file, size, ProtFlags::PROT_READ)?.load_bytes()
}

fn read_by_splice(file: &File, size: usize) -> io::Result<Vec<u8>> {
    let ((mut reader, writer), mut offset, mut bytes) = (io::pipe()?, 0, Vec::new());
    while (offset as usize) < size {
        let length = size - offset as usize;
        if nix::fcntl::splice(file, Some(&mut offset), &writer, None, length, nix::fcntl::SpliceFFlags::empty())? == 0 {
            break;
        }
    }
    drop(writer);
    reader.read_to_end(&mut bytes).map(|_| bytes)
}
