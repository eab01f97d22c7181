//! One site edits a file while another unlinks it. The file must survive exactly if the unlink has not seen the edit.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_client::{Client, Error, Inode, OpenOptions};
use pandofs_runtime::probe;
use pandofs_runtime_sim::Simulation;

use super::tree::NamedFile;
use super::{Effect, FILE_MODE, close_file, create_top_directory_or_fileset};
use crate::random::Random;

const MAX_CALL_DELAY: Duration = Duration::from_millis(300);

struct Race {
    /// Also the content that the edit writes to the empty file.
    name: String,
    inode: Inode,
    editor: Client,
    remover: Client,
    edit_effect: Cell<Effect>,
    unlink_effect: Cell<Effect>,
    /// Whether the remover's site had the edit just before the unlink, and just after it if that is known.
    was_edit_visible: Cell<(bool, Option<bool>)>,
}

pub struct Races {
    random: Simulation,
    directory: Inode,
    races: Vec<Race>,
}

impl Races {
    pub async fn create(random: &Simulation, clients: &[Client]) -> Self {
        let (directory, mut races) = (create_top_directory_or_fileset(&clients[0], "races").await, Vec::new());
        for index in 0..random.choose(&[0, 3, 6]) {
            let (editor, remover, name) = (random.choose(clients), random.choose(clients), format!("race-{index}"));
            if editor.get_site() != remover.get_site() {
                let file = clients[0].create_file(directory, name.as_bytes(), FILE_MODE, b"").await;
                let inode = file.expect("no fault is injected yet").inode;
                let [edit_effect, unlink_effect] = [Effect::NotApplied; 2].map(Cell::new);
                let was_edit_visible = Cell::default();
                races.push(Race { name, inode, editor, remover, edit_effect, unlink_effect, was_edit_visible });
            }
        }
        Self { random: random.clone(), directory, races }
    }

    pub async fn run(&self, end_time: Duration) {
        let random = &self.random;
        let run_race = async |race: &Race| {
            random.sleep(random.generate_duration(end_time - random.get_time())).await;
            let (edit_result, unlink_result) = join(self.edit_file(race), self.unlink_file(race)).await;
            tracing::debug!("{:?}: {}: edit {edit_result:?}, unlink {unlink_result:?}", random.get_time(), race.name);
            race.unlink_effect.set(Effect::from_result(&unlink_result));
            if !edit_result.is_err_and(Error::is_not_found) {
                race.edit_effect.set(Effect::from_result(&edit_result));
            }
        };
        join_all(self.races.iter().map(run_race)).await;
    }

    async fn edit_file(&self, race: &Race) -> Result<(), Error> {
        let file = race.editor.open_file(race.inode, OpenOptions::WRITE).await?;
        self.random.sleep(self.random.generate_duration(MAX_CALL_DELAY)).await;
        let result = file.write_at(0, race.name.as_bytes()).await;
        close_file(file).await.and(result)
    }

    async fn unlink_file(&self, race: &Race) -> Result<(), Error> {
        self.random.sleep(self.random.generate_duration(MAX_CALL_DELAY)).await;
        let is_edit_visible = async || race.remover.get_attributes(race.inode).await.map(|file| file.size > 0);
        let was_visible = is_edit_visible().await?;
        race.remover.remove_file(self.directory, race.name.as_bytes()).await?;
        race.was_edit_visible.set((was_visible, is_edit_visible().await.ok()));
        Ok(())
    }

    pub fn check_final_files(&self, files: &[NamedFile]) {
        for Race { name, edit_effect, unlink_effect, was_edit_visible, .. } in &self.races {
            let is_own = |file: &&NamedFile| {
                file.parent == self.directory && file.name.starts_with(name)
                    || file.is_recovered() && file.content == *name
            };
            let contents: Vec<_> = files.iter().filter(is_own).map(|file| &file.content).collect();
            match (edit_effect.get(), unlink_effect.get(), was_edit_visible.get()) {
                (Effect::NotApplied, Effect::Applied, _) | (_, Effect::Applied, (true, _)) => {
                    assert!(contents.is_empty(), "{name} was deleted without a concurrent edit, but has {contents:?}");
                }
                (Effect::Applied, Effect::NotApplied, _) | (Effect::Applied, _, (_, Some(false))) => {
                    probe!("simulator.edit_survived_unlink" if unlink_effect.get() == Effect::Applied);
                    assert_eq!(contents, [name], "no unlink has seen the acknowledged edit of {name}");
                }
                _ => {}
            }
        }
    }
}
