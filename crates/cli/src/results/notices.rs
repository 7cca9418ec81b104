//! What the user must be told, since it is not as a native run would have left it.

use super::roots::Roots;
use std::mem::discriminant;
use std::path::{Path, PathBuf};
use tidewater_model::JobRef;

/// Of each kind. The rest are only counted.
const MOST_SHOWN: usize = 8;

#[derive(Clone, Debug, PartialEq)]
pub enum Notice {
    InTheWay { seen: PathBuf, wanted: PathBuf, given: PathBuf },
    Clash { wanted: PathBuf, given: PathBuf },
    Unusable { given: PathBuf, is_in_place: bool },
    ChangedSince(PathBuf),
    Mapped(PathBuf),
    StillWanted(PathBuf),
    NotEmpty(PathBuf),
    Guarded(PathBuf),
    NotMoved { from: PathBuf, to: PathBuf },
    AppendedAfterOthers(PathBuf),
    OnlyTail(PathBuf),
    WholeCopy { path: PathBuf, given: PathBuf },
    Torn { path: PathBuf, offset: u64 },
    NoLedger { path: PathBuf, why: String },
    NotApplied(PathBuf),
    AfterFailure(PathBuf),
    Unfinished(PathBuf),
    SetAside(PathBuf),
    Interrupted { folder: PathBuf, job: JobRef },
    ChangedRepository,
    Aside { seen: PathBuf, given: PathBuf },
    LinkLeftOut { name: String, target: String, replaced: Option<PathBuf> },
    LinkStays(PathBuf),
    Dangles(PathBuf),
}

impl Notice {
    /// Whether a change is missing from the folder where it was made. `is_due` if the job's change to a path has yet to be made there.
    pub fn withholds(&self, roots: &Roots, is_due: impl Fn(&Path) -> bool) -> bool {
        match self {
            Self::Unusable { is_in_place, .. } => *is_in_place,
            Self::Guarded(path) | Self::Unfinished(path) => roots.is_original(path),
            Self::SetAside(_)
            | Self::Interrupted { .. }
            | Self::ChangedRepository
            | Self::OnlyTail(_) => true,
            Self::InTheWay { seen: path, .. }
            | Self::ChangedSince(path)
            | Self::WholeCopy { path, .. }
            | Self::LinkLeftOut { replaced: Some(path), .. }
            | Self::LinkStays(path) => is_due(path),
            // Another folder then lacks a result.
            Self::NotMoved { from, .. } => is_due(from) || !roots.is_original(from),
            _ => false,
        }
    }

    /// Whether it is about a dot file of the home folder. Tools keep their caches there, and no job's results.
    pub fn is_about_dot_file_of(&self, home: &Path) -> bool {
        let Self::Unusable { given, .. } = self else { return false };
        given.strip_prefix(home).is_ok_and(|it| it.to_string_lossy().starts_with("_."))
    }

    fn text(&self, show: impl Fn(&Path) -> String, overwrites: bool) -> String {
        match self {
            Self::InTheWay { wanted, given, .. } => format!(
                "something else is in the way of {} and was kept, so the job's is {}{}",
                show(wanted),
                show(given),
                if overwrites { "" } else { "; --overwrite replaces files" }
            ),
            Self::Clash { wanted, given } => format!(
                "several ranks or tasks wrote {}, so that name was taken, and one of them is {}",
                show(wanted),
                show(given)
            ),
            Self::Unusable { given, .. } => format!(
                "a name was unusable, or could give orders to a shell or to git, so the job's file is {}",
                show(given)
            ),
            Self::ChangedSince(path) => format!(
                "{} has changed since the job was submitted, and was left as it is",
                show(path)
            ),
            Self::Mapped(path) => format!(
                "{} counts as changed, since a program has had it mapped for writing, or its bytes are not those that were sent",
                show(path)
            ),
            Self::Torn { path, offset } => format!(
                "an interrupted fetch added only some of the job's part to {}, from byte {offset} on, and something else was added after that; fetch again once no program has it open and other fetches have finished, or mend it by hand",
                show(path)
            ),
            Self::OnlyTail(path) => format!(
                "{} has only what the job appended, since your file had changed before the job wanted it",
                show(path)
            ),
            Self::WholeCopy { path, given } => format!(
                "the job appended to {}, which is gone, so its whole copy is {}",
                show(path),
                show(given)
            ),
            Self::StillWanted(path) => {
                format!(
                    "one rank or task removed {}, but another changed it, so it stays",
                    show(path)
                )
            }
            Self::NotEmpty(path) => {
                format!(
                    "the job removed the folder {}, which stays, since it is not empty",
                    show(path)
                )
            }
            Self::Guarded(path) => format!(
                "{} was left as it is, since no job may change a key or what gives orders to a shell or to git",
                show(path)
            ),
            Self::NotMoved { from, to } => format!(
                "{} was not made, since {} is no longer the file that the job renamed or linked",
                show(to),
                show(from)
            ),
            Self::AppendedAfterOthers(path) => {
                format!(
                    "{} was added to by others too, and the job's part follows theirs",
                    show(path)
                )
            }
            Self::NoLedger { path, why } => format!(
                "nothing was appended to {}, since that could not be noted ({why}); set XDG_STATE_HOME to a folder that you can write",
                show(path)
            ),
            Self::NotApplied(path) => format!(
                "the job removed or changed {}, which was left as it is; to apply that, fetch in its \
                 working folder, or name a folder with --apply-in",
                path.display()
            ),
            Self::SetAside(path) => {
                format!("the job's files may be cut short, so they are saved in {}", show(path))
            }
            Self::Interrupted { folder, job } => format!(
                "the job was stopped before it could clean up, so its files may be half written, and are saved in {}; \
                 `tidewater fetch {job} --partial` applies its changes as they are",
                show(folder)
            ),
            Self::ChangedRepository => "what the job wrote in .git is not applied, since the repository has changed meanwhile or lies outside the working folder, git \
                would obey some of it, or several ranks or tasks wrote there; so none of your files was replaced or removed either".into(),
            Self::Unfinished(path) => format!(
                "{} was left as it is, since the job could not finish, or not all of its changes can be applied",
                show(path)
            ),
            Self::AfterFailure(path) => {
                format!("{} is removed only once all of the job's files are here", show(path))
            }
            Self::Aside { seen, given } => format!(
                "the job wrote {}, outside its working folder, so that is saved as {}; \
                 --apply-in names a folder where it may write",
                seen.display(),
                show(given)
            ),
            Self::LinkLeftOut { name, target, .. } => format!(
                "the link {name:?} is left out, since {target:?} is neither a result nor something that the job could read"
            ),
            Self::LinkStays(path) => format!("the link {} stays, since it could not be given its new name", show(path)),
            Self::Dangles(path) => format!("the link {} leads to nothing here", show(path)),
        }
    }
}

/// The first few of each kind, and how many more there are.
pub fn lines(all: &[Notice], show: impl Fn(&Path) -> String, overwrites: bool) -> Vec<String> {
    let (mut lines, mut rest) = (Vec::new(), Vec::from_iter(all));
    while let Some(&first) = rest.first() {
        let alike =
            Vec::from_iter(rest.extract_if(.., |it| discriminant(*it) == discriminant(first)));
        let most = if let Notice::Aside { .. } = first { 1 } else { MOST_SHOWN };
        lines.extend(alike.iter().take(most).map(|it| it.text(&show, overwrites)));
        if alike.len() > most {
            lines.push(format!("the same holds for {} more", alike.len() - most));
        }
    }
    lines
}
