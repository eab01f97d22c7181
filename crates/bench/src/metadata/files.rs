//! Calls on files, and the audit of their results.

use std::cell::RefCell;

use anyhow::Result;
use pandofs_client::{Attributes, Error, FileKind, Inode};
use rand::RngExt;

use super::{MetadataCalls, Object};
use crate::access::Location;
use crate::content::{check_content, generate_content};
use crate::distribution::Pool;
use crate::outcome::{ExpectedAttributes, FILE_MODE, Failure, Outcome, Success, ensure_answer};

pub const SMALL_FILE_SIZE: usize = 128;
/// How many names each worker audits of each kind: in the Zipf directories, in the shared ones, and removed.
const AUDIT_COUNT: usize = 1000;

#[derive(Clone, Copy, Debug)]
pub enum FileCall {
    Unlink,
    Rename,
    Move,
    SetMode,
    Link,
}

/// One name of a file.
#[derive(Clone, Copy, Debug)]
pub struct FileLink {
    pub inode: Inode,
    directory: Inode,
    name_id: u64,
    /// `None` for an empty file.
    content_seed: Option<u32>,
    mode: u16,
    /// Whether `directory` is a shared directory. A file stays in its class of directories.
    pub is_shared: bool,
    /// Whether the file has ever had a second name, whose holder can change the mode and the link count.
    pub has_other_links: bool,
}

impl FileLink {
    pub fn get_location(&self) -> Location {
        Location { directory: self.directory, name: format!("f{:x}.o", self.name_id) }
    }

    pub fn generate_content(&self) -> Vec<u8> {
        self.content_seed.map(|seed| generate_content(seed.into(), SMALL_FILE_SIZE)).unwrap_or_default()
    }

    fn get_expected_attributes(&self) -> ExpectedAttributes {
        ExpectedAttributes {
            inode: Some(self.inode),
            kind: FileKind::Regular,
            mode: (!self.has_other_links).then_some(self.mode),
            size: Some(self.content_seed.map_or(0, |_| SMALL_FILE_SIZE as u64)),
            link_count: (!self.has_other_links).then_some(1),
        }
    }

    /// Checks the attributes that `call` returned. `self` is the state before the call, with the new mode.
    fn check_reply(&self, call: FileCall, attributes: &Attributes) -> Result<(), Failure> {
        let mut expected = self.get_expected_attributes();
        match call {
            FileCall::Link => {
                ensure_answer!(attributes.link_count >= 2, "the link count is {}", attributes.link_count);
                expected.link_count = expected.link_count.map(|count| count + 1);
            }
            _ => expected.mode = Some(self.mode),
        }
        expected.check(attributes)
    }
}

impl MetadataCalls {
    pub(super) fn get_file_pool(&self, is_shared: bool) -> &RefCell<Pool<FileLink>> {
        if is_shared { &self.shared_files } else { &self.zipf_files }
    }

    pub(super) fn draw_directory(&self, is_shared: bool) -> Inode {
        if is_shared {
            return self.tree.draw_shared_directory(&mut self.worker.borrow_random());
        }
        self.draw_recent_path().unwrap_or_else(|| self.tree.draw_zipf_directory(&mut self.worker.borrow_random()))
    }

    /// One file in four has content. The inode is set once the file exists.
    pub(super) fn draw_new_file(&self, directory: Inode, is_shared: bool) -> FileLink {
        let (name_id, random) = (self.worker.allocate_name_id(), &mut self.worker.borrow_random());
        let content_seed = random.random_ratio(1, 4).then(|| random.random());
        let (inode, mode) = (Inode::default(), FILE_MODE);
        FileLink { inode, directory, name_id, content_seed, mode, is_shared, has_other_links: false }
    }

    pub(super) async fn create_file(&self, is_shared: bool) -> Outcome {
        let link = self.draw_new_file(self.draw_directory(is_shared), is_shared);
        let create = async {
            let attributes =
                self.worker.select_access().create_file(link.get_location(), link.generate_content()).await?;
            ExpectedAttributes { inode: None, ..link.get_expected_attributes() }.check(&attributes)?;
            self.release_file(FileLink { inode: attributes.inode, ..link });
            Ok(Success::Mutation)
        };
        create.await.map_err(|failure: Failure| failure.add_context(|| format!("create of {link:?}")))
    }

    pub(super) async fn change_file(&self, call: FileCall, is_shared: bool) -> Outcome {
        let contested = self.shared.contested_files.lock_queue(self.worker.index).pop_front();
        let take_own = || self.get_file_pool(is_shared).borrow_mut().take_object(&mut self.worker.borrow_random());
        let link = contested.or_else(take_own).ok_or(Failure::Skipped)?;
        let target = self.draw_target(call, link);
        let result = match (self.send_file_call(call, link, target).await, contested) {
            (Err(error), Some(_)) if error.is_not_found() => Err(Failure::Raced),
            (Err(error), _) => Err(error.into()),
            // Which names and attributes remain depends on the other site, so the file is not used again.
            (Ok(attributes), Some(_)) => {
                let expected = FileLink { has_other_links: true, ..link }.get_expected_attributes();
                attributes.map_or(Ok(()), |attributes| expected.check(&attributes))
            }
            (Ok(attributes), None) => {
                self.record_change(call, link, target);
                let expected = FileLink { mode: target.mode, ..link };
                attributes.map_or(Ok(()), |attributes| expected.check_reply(call, &attributes))
            }
        };
        if result == Err(Failure::Refused) && contested.is_none() {
            self.keep_object(Object::File(link));
        }
        result.map(|()| Success::Mutation).map_err(|failure| failure.add_context(|| format!("{call:?} of {link:?}")))
    }

    /// The name or the attributes that `call` creates.
    fn draw_target(&self, call: FileCall, link: FileLink) -> FileLink {
        let renamed = FileLink { name_id: self.worker.allocate_name_id(), ..link };
        match call {
            FileCall::Unlink => link,
            FileCall::Rename => renamed,
            FileCall::Move => {
                let mut directories = std::iter::repeat_with(|| self.draw_directory(link.is_shared));
                let directory = directories.find(|&directory| directory != link.directory);
                FileLink { directory: directory.expect("each class has two directories or more"), ..renamed }
            }
            FileCall::SetMode => FileLink { mode: 0o600 | self.worker.borrow_random().random_range(0..0o100), ..link },
            FileCall::Link => {
                FileLink { directory: self.draw_directory(link.is_shared), has_other_links: true, ..renamed }
            }
        }
    }

    async fn send_file_call(
        &self,
        call: FileCall,
        link: FileLink,
        target: FileLink,
    ) -> Result<Option<Attributes>, Error> {
        let (access, location) = (self.worker.select_access(), link.get_location());
        match call {
            FileCall::Unlink => access.remove_file(location).await.map(|()| None),
            FileCall::Rename | FileCall::Move => {
                access.rename_entry(location, target.get_location(), false).await.map(|()| None)
            }
            FileCall::SetMode => access.set_mode(link.inode, location, target.mode).await.map(Some),
            FileCall::Link => access.create_link(link.inode, location, target.get_location()).await.map(Some),
        }
    }

    fn record_change(&self, call: FileCall, link: FileLink, target: FileLink) {
        match call {
            FileCall::Unlink | FileCall::Rename | FileCall::Move => {
                let mut removed_links = self.removed_links.borrow_mut();
                removed_links.truncate(AUDIT_COUNT - 1);
                removed_links.push_front(link);
            }
            FileCall::Link => self.release_file(FileLink { has_other_links: true, ..link }),
            FileCall::SetMode => {}
        }
        if !matches!(call, FileCall::Unlink) {
            self.release_file(target);
        }
    }

    fn release_file(&self, link: FileLink) {
        let has_surplus = self.get_file_pool(link.is_shared).borrow().has_surplus();
        self.release_object(Object::File(link), has_surplus);
    }

    /// Checks that a sample of the held files have their name, attributes and content, and that removed names are gone.
    pub async fn audit_files(&self) -> Result<()> {
        let worker = &self.worker;
        let mut links: Vec<_> = self.removed_links.take().into_iter().map(|link| (link, false)).collect();
        for pool in [&self.zipf_files, &self.shared_files] {
            let sample = std::iter::from_fn(|| pool.borrow_mut().take_object(&mut worker.borrow_random()));
            links.extend(sample.take(AUDIT_COUNT).map(|link| (link, true)));
        }
        let audit = async |index| {
            let (link, exists) = links[index as usize];
            if let Err(failure) = self.audit_link(link, exists).await {
                worker.report_failure(&failure.add_context(|| format!("audit of {link:?}")));
            }
            Ok(())
        };
        worker.run_closed_loop(links.len() as u64, audit).await
    }

    async fn audit_link(&self, link: FileLink, exists: bool) -> Result<(), Failure> {
        let access = self.worker.select_access();
        let attributes = match self.worker.repeat_call(async || access.lookup(link.get_location()).await).await {
            Err(error) if error.is_not_found() && !exists => return Ok(()),
            result => result?,
        };
        ensure_answer!(exists, "the removed name exists");
        link.get_expected_attributes().check(&attributes)?;
        let content = access.read_file(link.inode, link.get_location(), 0, SMALL_FILE_SIZE + 1).await?;
        check_content(&content, &link.generate_content())
    }
}
