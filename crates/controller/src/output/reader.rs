//! Reads confirmed output back: in order, or one file of it.

use super::pieces::SpanDecoder;
use super::{Author, Record, Standing};
use crate::error::{Error, Result};
use crate::store::{PIECE_BYTES, Segment, Store, is_lost};
use std::collections::BTreeMap;
use std::io::ErrorKind::{InvalidData, InvalidInput};
use std::ops::Range;
use std::sync::Arc;
use tidewater_model::api::OutputFile;
use tidewater_model::changes::{Change, Edit};
use tidewater_model::units::Size;
use tidewater_model::{ThreadId, stored};
use tidewater_protocol::chunks::LARGEST_FILE_BYTES;
use tidewater_protocol::wire::control::{Mark, Stream};

pub struct Reader {
    store: Arc<Store>,
    segments: Vec<Segment>,
    /// Where the next record starts.
    pub offset: u64,
}

/// Where the pieces of each of a job's files are.
#[derive(Default)]
pub struct Files {
    listed_to: u64,
    /// The parts of the output that could not be listed, because they are lost.
    losses: Vec<(Range<u64>, String)>,
    /// About what this takes.
    pub memory_bytes: usize,
    pub files: BTreeMap<(Author, String), File>,
    pub array_names: Option<crate::stores::array_names::ArrayNames>,
    /// Those of its files and folders that are not the usual ones.
    modes: BTreeMap<Author, BTreeMap<String, u16>>,
    others: BTreeMap<Author, BTreeMap<String, Other>>,
    /// As much of each path's encoded change as has come.
    changes: BTreeMap<Author, BTreeMap<String, Vec<u8>>>,
    pub order: super::order::Order,
    /// Where each stopped thread's latest delivery began.
    deliveries: BTreeMap<Author, u64>,
    /// What the earlier ones had, for [`Stream::Kept`].
    voided: BTreeMap<(Author, u64), Delivery>,
}

#[derive(Default)]
struct Delivery {
    files: Vec<((Author, String), File)>,
    modes: BTreeMap<String, u16>,
}

/// What a thread may leave beside files.
enum Other {
    EmptyFolder,
    /// As much of its target as has come.
    Link(Vec<u8>),
}

impl Other {
    fn link(&self) -> Option<&str> {
        let Self::Link(target) = self else { return None };
        str::from_utf8(target.strip_suffix(&[0])?).ok()
    }
}

#[derive(Clone, Default)]
pub struct File {
    pub bytes: u64,
    /// The offset of each of its records.
    pub records: Vec<u64>,
    /// In a stopped thread's delivery, where each record of bytes begins: in its output, and in the file.
    starts: Vec<(u64, u64)>,
    /// The records that name chunks.
    pub span_records: Vec<u64>,
    spans: SpanDecoder,
    /// Its length, if that was told ahead.
    whole_bytes: u64,
    modified_ns: Option<i64>,
}

impl File {
    pub fn is_whole(&self) -> bool {
        self.bytes >= self.whole_bytes
    }

    /// As it was when its thread's output had got so far. No job that may ask for this has chunks.
    fn up_to(&self, end: u64) -> Self {
        let (mut file, kept) = (self.clone(), self.starts.partition_point(|it| it.0 < end));
        if let Some(&(_, bytes)) = self.starts.get(kept).filter(|_| self.span_records.is_empty()) {
            file.bytes = bytes;
            file.records.truncate(kept);
            file.starts.truncate(kept);
        }
        file
    }

    /// Nothing is done in proportion to its size before this. A hole costs no storage, so a worker
    /// that has been taken over can claim one of any length.
    pub fn check_size(&self, name: &str) -> Result<(), String> {
        if self.bytes <= LARGEST_FILE_BYTES {
            return Ok(());
        }
        let (size, most) = (Size(self.bytes), Size(LARGEST_FILE_BYTES));
        Err(format!("the job says that {name:?} has {size}, but a file is at most {most}"))
    }
}

impl Reader {
    pub fn new(store: Arc<Store>, segments: Vec<Segment>, offset: u64) -> Self {
        Self { store, segments, offset }
    }

    /// Reads the last of these records in each segment. Damage to a segment fails every read
    /// past it, once it has been met.
    pub async fn check_readable(&mut self, records: &[u64]) -> Result<()> {
        let (mut rest, mut end) = (records, 0);
        for segment in self.segments.clone() {
            end += segment.len;
            let within = rest.split_off(..rest.partition_point(|&offset| offset < end));
            if let Some(&last) = within.and_then(<[u64]>::last) {
                self.offset = last;
                self.next(0).await?;
            }
        }
        Ok(())
    }

    /// Goes on to the next segment, and returns what it has passed over.
    pub(super) fn skip_segment(&mut self) -> Range<u64> {
        let (from, mut segments) = (std::mem::take(&mut self.offset), self.segments.iter());
        while self.offset <= from
            && let Some(segment) = segments.next()
        {
            self.offset += segment.len;
        }
        from..self.offset
    }

    /// The next records with their offsets: one, and more up to `most_bytes`. `None` at the end.
    pub async fn next(&mut self, most_bytes: usize) -> Result<Option<Vec<(u64, Record)>>> {
        let mut start = 0;
        for &segment in &self.segments {
            if self.offset >= start + segment.len {
                start += segment.len;
                continue;
            }
            let no_record = || {
                let offset = self.offset;
                Error::Invalid(format!("no output starts at offset {offset}; read again from 0"))
            };
            let frames = match self.store.read(segment, self.offset - start, most_bytes).await {
                Ok(frames) => frames,
                Err(error) if matches!(error.kind(), InvalidInput | InvalidData) => {
                    return Err(no_record());
                }
                Err(error) if is_lost(&error) => {
                    return Err(Error::Lost(format!("the job's output is lost: {error}")));
                }
                Err(error) => {
                    let text = format!("the job's output cannot be read just now: {error}");
                    return Err(Error::Unavailable(text));
                }
            };
            let decode = |(at, payload)| Ok((start + at, stored::decode(payload)?));
            let records: std::result::Result<_, stored::Error> =
                frames.payloads().map(decode).collect();
            let records = records
                .map_err(|why| Error::Invalid(format!("the job's output cannot be read: {why}")))?;
            self.offset = start + frames.end();
            return Ok(Some(records));
        }
        Ok(None)
    }
}

impl Files {
    /// The whole files of one task, or of a plain job, each with its thread and its name.
    pub fn of_task(&self, task: Option<u32>) -> impl Iterator<Item = (u64, &str, &File)> {
        let from_first = self.files.range(((task, ThreadId(0)), String::new())..);
        let whole = from_first
            .take_while(move |((author, _), _)| author.0 == task)
            .filter(|(_, file)| file.is_whole());
        whole.map(|((author, name), file)| (author.1.0, name.as_str(), file))
    }

    /// The same, and then the links that lead to one of those, each with that file and its name.
    pub fn to_publish<'a>(
        &'a self,
        task: Option<u32>,
        folder: &'a str,
    ) -> impl Iterator<Item = (u64, &'a str, (&'a str, &'a File))> {
        let threads = self.others.range((task, ThreadId(0))..=(task, ThreadId(u64::MAX)));
        let links = threads.flat_map(move |(&author, left)| {
            left.keys().filter_map(move |name| {
                let end = super::links::follow(name, folder, |path| left.get(path)?.link())?;
                let ((_, end), file) =
                    self.files.get_key_value(&(author, end)).filter(|it| it.1.is_whole())?;
                (end != name).then_some((author.1.0, name.as_str(), (end.as_str(), file)))
            })
        });
        self.of_task(task).map(|(thread, name, file)| (thread, name, (name, file))).chain(links)
    }

    /// The rest of its links, each of which says where it ends: at a name in the job's folder, or else at `/`.
    pub fn other_links_of(
        &self,
        task: Option<u32>,
        folder: &str,
    ) -> impl Iterator<Item = OutputFile> {
        let threads = self.others.range((task, ThreadId(0))..=(task, ThreadId(u64::MAX)));
        threads.flat_map(move |(&author, left)| {
            left.iter().filter(|it| matches!(it.1, Other::Link(_))).filter_map(move |(name, _)| {
                let end = super::links::follow(name, folder, |path| left.get(path)?.link());
                let key = (author, end.filter(|end| end != name).unwrap_or_else(|| "/".into()));
                let is_copied = self.files.get(&key).is_some_and(File::is_whole);
                let about = self.describe(author, name, &File::default());
                (!is_copied).then_some(OutputFile { link: Some(key.1), ..about })
            })
        })
    }

    pub fn list(&self) -> Vec<OutputFile> {
        let whole = self.files.iter().filter(|(_, file)| file.is_whole());
        whole.map(|((author, name), file)| self.describe(*author, name, file)).collect()
    }

    pub fn links_and_empty_folders(&self) -> impl Iterator<Item = OutputFile> {
        let all =
            self.others.iter().flat_map(|(author, left)| left.iter().map(move |it| (*author, it)));
        all.filter_map(|(author, (name, other))| {
            Some(match other {
                Other::EmptyFolder => self.describe_folder(author, name),
                Other::Link(target) => {
                    let link = Some(String::from_utf8_lossy(target.strip_suffix(&[0])?).into());
                    OutputFile { link, ..self.describe(author, name, &File::default()) }
                }
            })
        })
    }

    pub fn empty_folders_of(&self, task: Option<u32>) -> impl Iterator<Item = OutputFile> {
        let threads = self.others.range((task, ThreadId(0))..=(task, ThreadId(u64::MAX)));
        threads.flat_map(move |(&author, left)| {
            let folders = left.iter().filter(|it| matches!(it.1, Other::EmptyFolder));
            folders.map(move |(name, _)| self.describe_folder(author, name))
        })
    }

    fn describe_folder(&self, author: Author, name: &str) -> OutputFile {
        let mode = self.mode(author, name).unwrap_or(OutputFile::USUAL_FOLDER_MODE);
        OutputFile { is_folder: true, mode, ..self.describe(author, name, &File::default()) }
    }

    fn mode(&self, author: Author, name: &str) -> Option<u16> {
        Some(self.modes.get(&author)?.get(name)? & 0o777)
    }

    pub fn describe(&self, author: Author, name: &str, file: &File) -> OutputFile {
        let mode = |path: &str| self.mode(author, path);
        let folders = name.match_indices('/').map(|(end, _)| mode(&name[..end]));
        OutputFile {
            task: author.0,
            thread: author.1.0,
            name: name.into(),
            bytes: file.bytes,
            mode: mode(name).unwrap_or(OutputFile::USUAL_MODE),
            folder_modes: folders.map(|it| it.unwrap_or(OutputFile::USUAL_FOLDER_MODE)).collect(),
            modified_ns: file.modified_ns,
            link: None,
            is_folder: false,
            change: self.change(author, name),
        }
    }

    pub fn change(&self, author: Author, name: &str) -> Option<Change> {
        stored::decode(self.changes.get(&author)?.get(name)?).ok()
    }

    /// Those that leave no file, link or empty folder of the thread's own.
    pub fn other_changes(&self) -> impl Iterator<Item = OutputFile> {
        let all = self.changes.iter().flat_map(|(&by, all)| all.keys().map(move |it| (by, it)));
        all.filter(|(by, name)| !self.others.get(by).is_some_and(|it| it.contains_key(*name)))
            .map(|(author, name)| self.describe(author, name, &File::default()))
            .filter(|file| {
                let has_bytes =
                    |it: &Change| matches!(it.edit, Edit::Written | Edit::Appended { .. });
                file.change.as_ref().is_some_and(|it| !has_bytes(it))
            })
    }

    pub fn written_by(&self, author: Author) -> impl Iterator<Item = (&(Author, String), &File)> {
        self.files.range((author, String::new())..).take_while(move |(key, _)| key.0 == author)
    }

    /// Fails if any of this part of the output is lost, since files may then be missing from the listing, or void.
    pub fn check_whole(&self, part: &Range<u64>) -> Result<()> {
        let loss =
            self.losses.iter().find(|(it, _)| it.start.max(part.start) < it.end.min(part.end));
        loss.map_or(Ok(()), |(_, why)| Err(Error::Lost(why.clone())))
    }

    async fn next_past_losses(
        &mut self,
        reader: &mut Reader,
    ) -> Result<Option<Vec<(u64, Record)>>> {
        match reader.next(PIECE_BYTES).await {
            Err(Error::Lost(why)) => self.losses.push((reader.skip_segment(), why)),
            outcome => return outcome,
        }
        Ok(Some(Vec::new()))
    }

    /// The records of files that these make final, each with its length. Contents are left out, as there may be very many.
    async fn final_records(
        &mut self,
        reader: &mut Reader,
        records: Vec<(u64, Record)>,
    ) -> Result<Vec<(u64, Record, u64)>> {
        let mut all = Vec::new();
        for (offset, record) in records {
            let records = match &record.standing {
                Standing::Final => vec![(offset, record)],
                Standing::CommitsFiles(places) => match reader.committed(places).await {
                    Err(Error::Lost(why)) => {
                        self.losses.extend(places.iter().map(|it| (it.clone(), why.clone())));
                        continue;
                    }
                    records => records?,
                },
                Standing::Tentative | Standing::CommitsText(_) => continue,
            };
            for (offset, mut record) in records {
                let len = record.chunk.bytes.len() as u64;
                if let Stream::File(_) = record.chunk.stream {
                    record.chunk.bytes = Default::default();
                }
                all.push((offset, record, len));
            }
        }
        Ok(all)
    }

    /// Lists whatever has been confirmed since the last call, and is not lost.
    pub async fn catch_up(&mut self, store: Arc<Store>, segments: Vec<Segment>) -> Result<()> {
        let mut reader = Reader::new(store, segments, self.listed_to);
        for (lost, _) in self.losses.clone() {
            reader.offset = lost.start;
            // A disk has turned up.
            if reader.next(0).await.is_ok() {
                *self = Self::default();
            }
        }
        reader.offset = self.listed_to;
        while let Some(records) = self.next_past_losses(&mut reader).await? {
            for (offset, record, len) in self.final_records(&mut reader, records).await? {
                let (author, chunk) = (record.author(), record.chunk);
                if let name_bytes @ 1.. = chunk.stream.name_bytes() {
                    self.memory_bytes += name_bytes + size_of::<((Author, String), File)>();
                }
                if let Stream::File(name) = chunk.stream {
                    let file = self.files.entry((author, name)).or_default();
                    if self.deliveries.contains_key(&author) {
                        file.starts.push((chunk.offset, file.bytes));
                    }
                    file.bytes += len;
                    file.records.push(offset);
                } else if let Stream::Spans(name) = chunk.stream {
                    let file = self.files.entry((author, name)).or_default();
                    file.spans.push(&chunk.bytes);
                    file.bytes =
                        (&mut file.spans).map(|it| it.len).fold(file.bytes, u64::saturating_add);
                    file.records.push(offset);
                    file.span_records.push(offset);
                } else if let Stream::Length(name, bytes) = chunk.stream {
                    self.files.entry((author, name)).or_default().whole_bytes = bytes;
                } else if let Stream::EmptyFile(name) = chunk.stream {
                    self.files.entry((author, name)).or_default();
                } else if let Stream::Mode(name, mode) = chunk.stream {
                    self.modes.entry(author).or_default().insert(name, mode);
                } else if let Stream::Modified(name, ns) = chunk.stream {
                    self.files.entry((author, name)).and_modify(|it| it.modified_ns = Some(ns));
                } else if let Stream::EmptyFolder(name) = chunk.stream {
                    self.others.entry(author).or_default().insert(name, Other::EmptyFolder);
                } else if let Stream::Link(name) = chunk.stream {
                    let link = self.others.entry(author).or_default().entry(name);
                    if let Other::Link(target) = link.or_insert(Other::Link(Vec::new())) {
                        target.extend(
                            chunk.bytes.iter().take(Stream::LONGEST_NAME_BYTES + 1 - target.len()),
                        );
                    }
                } else if let Stream::Change(name) = chunk.stream {
                    let change = self.changes.entry(author).or_default().entry(name).or_default();
                    let len = chunk.bytes.len().min(Change::MOST_BYTES - change.len());
                    change.extend(&chunk.bytes[..len]);
                    self.memory_bytes += len;
                } else if let Stream::ChangedAt(name, time) = chunk.stream {
                    self.order.note_change(author, name, time);
                } else if let Stream::ReadAt(name, time) = chunk.stream {
                    self.order.note_read(author, name, time);
                } else if chunk.stream == Stream::Restart {
                    self.changes.remove(&author);
                    self.others.remove(&author);
                    let modes = self.modes.remove(&author).unwrap_or_default();
                    let void = Vec::from_iter(self.written_by(author).map(|(key, _)| key.clone()));
                    let files =
                        void.iter().filter_map(|key| self.files.remove_entry(key)).collect();
                    if let Some(earlier) = self.deliveries.insert(author, chunk.offset) {
                        self.memory_bytes += size_of::<((Author, u64), Delivery)>();
                        self.voided.insert((author, earlier), Delivery { files, modes });
                    }
                } else if let Stream::Kept(end) = chunk.stream {
                    let kept =
                        self.voided.entry((author, Mark::start_of_delivery(end))).or_default();
                    self.files
                        .extend(kept.files.iter().map(|(key, it)| (key.clone(), it.up_to(end))));
                    self.modes.insert(author, kept.modes.clone());
                }
            }
            self.listed_to = reader.offset;
        }
        Ok(())
    }
}
