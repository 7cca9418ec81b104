//! The job's program and input files, opened and mapped once, before the sandbox closes.
//!
//! The kernel may read a page from the disk again at any time. So what a thread reads is first copied
//! and checked, and its code and mappings come from a [cache](crate::file_cache) of checked blocks.

use crate::checksums::Checksums;
use crate::earlier_files::EarlierFiles;
use crate::file_cache::FileCache;
use crate::image_files::ImageFiles;
use crate::input_tree::{BY_SECOND_NAME, Given, InputTree};
use crate::late_files::{self, LateFiles};
use crate::mapped_files::{Mapped, Sources, late_contents, late_pages};
use crate::program::Image;
use crate::remote_inputs::{self, RemoteFiles};
use crate::space::Window;
use crate::view_files::{ViewFiles, add_own_scratch, graft, is_viewed, only_second_names};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::{fs::File, io, iter, ops::Range};
use tidewater_model::image::{
    ATTRIBUTES, Attributes, CODE, DATA, InputAttributes, MANIFEST, OUTSIDE,
};
use tidewater_model::late::LateFile;
use tidewater_model::workspace::{
    Access, EARLIER, Entry, LoneProgram, Lookup, SOFTWARE_VIEW, VIEW, Version, View, child, split,
};
use tidewater_model::{
    Behaviour, Input, Job, LATE_SPACE, PAGE_BYTES, STDIN_FILE_NAME, STDIN_PIPE_NAME, pack, stored,
};

/// The node's copy of a program or an input.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobFile {
    pub path: PathBuf,
    pub checksums: Checksums,
}

thread_local! {
    /// The files, and the address of the image whose code the worker was last about to read.
    static IMAGE_IN_HAND: Cell<Option<(&'static JobFiles, u64)>> = const { Cell::new(None) };
    /// The same for a thread's libraries.
    static WINDOWS_IN_HAND: RefCell<Option<Arc<[Window]>>> = const { RefCell::new(None) };
}

/// The worker's files, for [`on_absent_page`].
static MAPPED: OnceLock<Mapped> = OnceLock::new();

/// The worker's own code has touched an absent page. Says whether that was in a file, and is now there.
pub fn on_absent_page(address: u64) -> bool {
    MAPPED.get().inspect(|mapped| mapped.die_if_on_disk(address));
    let load = |address| MAPPED.get().is_some_and(|mapped| mapped.load(address));
    load(address)
        || IMAGE_IN_HAND.get().is_some_and(|(files, base)| files.load(base, address))
        || WINDOWS_IN_HAND
            .with_borrow(|it| Window::source_of(it.as_ref()?, address))
            .is_some_and(load)
}

pub struct JobFiles {
    program_bytes: &'static [u8],
    pub image: Image,
    /// The parts of the image that are shared with the file, each with its offset there.
    pub code_windows: Vec<(Range<u64>, u64)>,
    pub inputs: Inputs,
    pub may_read_counter: bool,
    /// A static program's own pages hold and allow just what they would on Linux.
    pub is_loaded_exactly: bool,
}

impl JobFiles {
    pub fn open(
        program: &JobFile,
        Job { spec, behaviour, .. }: &Job,
        inputs: &[JobFile],
        sources: Sources,
        cache: FileCache,
        spares_counter: bool,
    ) -> io::Result<Self> {
        let mapped = Mapped::new(&spec.inputs, inputs, program, sources, cache)?;
        let mapped = MAPPED.get_or_init(|| mapped);
        if mapped.cache.must_keep_segments() {
            mapped.keep_segments()?;
        }
        let mut inputs = Inputs::list(&spec.inputs, mapped)?;
        if let Some(name @ (STDIN_FILE_NAME | STDIN_PIPE_NAME)) = spec.stdin_name() {
            inputs.by_name.remove(name);
        }
        inputs.build_tree(&spec.inputs, *behaviour)?;
        let program_bytes = inputs.contents(inputs.program());
        let image = Image::parse(program_bytes).map_err(io::Error::other)?;
        let code_windows = code_windows(&image);
        // `execve` has the counter watched anyway.
        let may_read_counter = inputs.image.is_none()
            && !spares_counter
            && mapped.scan_program(crate::cpu::counter::may_be_read_by);
        let is_loaded_exactly = *behaviour >= Behaviour::V4;
        Ok(Self { program_bytes, image, code_windows, inputs, may_read_counter, is_loaded_exactly })
    }

    /// Has `map` map the code from `source` on at `window`, given a file and an offset in that.
    /// The node must not be reading those addresses.
    pub fn map_code(
        &self,
        window: Range<u64>,
        source: u64,
        map: impl FnOnce(&File, u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let cache = self.cache();
        map(&cache.memory, cache.layout.offset_of(source))?;
        cache.register_program(window)
    }

    /// Must come before a thread maps this part of a library.
    pub fn prepare_code(&self, part: Range<u64>) -> io::Result<()> {
        if self.cache().must_keep_segments() { self.inputs.mapped.keep(part) } else { Ok(()) }
    }

    pub fn cache(&self) -> &FileCache {
        &self.inputs.mapped.cache
    }

    /// Puts the block at `address` into the cache, and says whether there is one. It may be in an input,
    /// or in the code of the image at `image_base`.
    pub fn load(&self, image_base: u64, address: u64) -> bool {
        let at = address.wrapping_sub(image_base);
        let window = self.code_windows.iter().find(|(window, _)| window.contains(&at));
        let in_file = window.map(|(window, offset)| offset + (at - window.start));
        self.inputs.mapped.load(in_file.map_or(address, |offset| self.program_address() + offset))
    }

    /// Must come before the worker itself reads the code of the image at `image_base`, or in `windows`.
    pub fn take_in_hand(&'static self, image_base: u64, windows: Option<&Arc<[Window]>>) {
        IMAGE_IN_HAND.set(Some((self, image_base)));
        if let Some(windows) = windows {
            WINDOWS_IN_HAND.set(Some(windows.clone()));
        }
    }

    pub fn program_address(&self) -> u64 {
        self.program_bytes.as_ptr() as u64
    }

    /// What each thread gets a copy of, and where in the image.
    pub fn private_data(&self) -> impl Iterator<Item = (u64, &'static [u8])> {
        self.image.own_pages().filter_map(|(segment, pages)| {
            let (start, part) = match segment.shown(self.program_bytes.len() as u64) {
                shown if self.is_loaded_exactly => {
                    (pages.start, shown.start..shown.end.min(shown.start + pages.end - pages.start))
                }
                _ => (segment.memory.start, segment.file.clone()),
            };
            let shared = self.image.private_from.saturating_sub(start);
            let contents = &self.program_bytes[part.start as usize..part.end as usize];
            Some((start + shared, contents.get(shared as usize..)?))
        })
    }
}

/// Joins neighbouring segments where it can, since each window costs every thread a mapping.
fn code_windows(image: &Image) -> Vec<(Range<u64>, u64)> {
    let mut windows: Vec<(Range<u64>, u64)> = Vec::new();
    for segment in &image.segments {
        let lead = segment.memory.start % PAGE_BYTES;
        let (start, offset) = (segment.memory.start - lead, segment.file.start - lead);
        let end = segment.memory.end.next_multiple_of(PAGE_BYTES).min(image.private_from);
        match windows.last_mut() {
            _ if start >= end => {}
            Some((last, last_offset)) if *last_offset + (start - last.start) == offset => {
                last.end = end
            }
            _ => windows.push((start..end, offset)),
        }
    }
    windows
}

pub struct Inputs {
    pub mapped: &'static Mapped,
    /// In the job's order, then the program's own file, and then the files that are in packs. The remote inputs
    /// have the places after these.
    contents: Vec<&'static [u8]>,
    /// Each one's place in that order, by its name. Only the image's are left once the tree is built.
    by_name: BTreeMap<String, usize>,
    pub tree: InputTree,
    pub image: Option<ImageFiles>,
    /// If the job has one, it takes the place of the tree and of the image's folders.
    pub view: Option<ViewFiles>,
    file_attributes: BTreeMap<usize, Attributes>,
    /// When the newest file was changed. That dates the folders which have no time of their own.
    pub newest_s: i64,
}

impl Inputs {
    fn list(specs: &[Input], mapped: &'static Mapped) -> io::Result<Self> {
        let contents = mapped.files.iter().map(|file| file.contents).collect();
        let named = specs.iter().enumerate().filter(|(_, spec)| !spec.is_pack);
        let by_name = named.map(|(nth, spec)| (spec.name.clone(), nth)).collect();
        let (tree, image, view, file_attributes) = Default::default();
        let mut this =
            Self { mapped, contents, by_name, tree, image, view, file_attributes, newest_s: 0 };
        for (nth, spec) in specs.iter().enumerate().filter(|(_, spec)| spec.is_pack) {
            let no_pack = || io::Error::other(format!("{} is not a pack", spec.name));
            let pack = this.contents[nth];
            let files = pack::files(pack).ok_or_else(no_pack)?;
            let first = files.first().map_or(pack.as_ptr_range().end, |(_, it)| it.as_ptr());
            let index = &pack[..first.addr() - pack.as_ptr().addr()];
            this.copy_or_die(index, &mut vec![0; index.len()]);
            for (name, contents) in files {
                this.by_name.insert(name.into(), this.contents.len());
                this.contents.push(contents);
            }
        }
        this.list_remote();
        let manifest = this.decode(specs, MANIFEST)?;
        this.image = manifest.map(|manifest| ImageFiles::new(manifest, &this.by_name));
        Ok(this)
    }

    fn build_tree(&mut self, specs: &[Input], behaviour: Behaviour) -> io::Result<()> {
        let mut sent = InputAttributes::default();
        if behaviour >= Behaviour::V2 {
            self.by_name.remove(ATTRIBUTES);
            sent = self.decode(specs, ATTRIBUTES)?.unwrap_or_default();
        }
        let of_files =
            self.by_name.iter().filter_map(|(name, &nth)| Some((nth, sent.by_name.remove(name)?)));
        self.file_attributes.extend(of_files);
        let times = self.by_name.values().filter_map(|&nth| Some(self.attributes(nth)?.modified_s));
        self.newest_s = times.max().unwrap_or(0);
        let files = self.by_name.extract_if(.., |name, _| !name.starts_with('/'));
        let files = Vec::from_iter(files);
        match self.decode::<View>(specs, VIEW)? {
            Some(mut view) => {
                let mut software: View = self.decode(specs, SOFTWARE_VIEW)?.unwrap_or_default();
                view.folders.append(&mut software.folders);
                let earlier =
                    EarlierFiles::new(self.decode(specs, EARLIER)?.unwrap_or_default(), &view);
                self.view = Some(self.build_view(view, earlier, files))
            }
            None => self.tree = InputTree::new(files.into_iter(), sent, behaviour),
        }
        Ok(())
    }

    /// `others` are the inputs that are not the user's files, as remote ones are, by their names.
    fn build_view(
        &self,
        mut view: View,
        earlier: EarlierFiles,
        others: Vec<(String, usize)>,
    ) -> ViewFiles {
        let sent = self.by_name.iter().filter_map(|(name, &nth)| {
            Some((name.strip_prefix(CODE).or(name.strip_prefix(DATA))?.to_owned(), nth))
        });
        let sent = view.lone_program.iter().map(|it| (it.path.clone(), self.program())).chain(sent);
        // One that changed as it was being sent is asked for, and so refused.
        let is_whole = |(path, nth): &(String, usize)| matches!(view.lookup(path), Lookup::Found(Entry::File(it)) if it.bytes == self.len(*nth));
        let users = BTreeMap::from_iter(sent.filter(is_whole));
        let mut places = users.clone();
        earlier.lay_over("/", &mut view.folders);
        for path in earlier.files() {
            let kept = earlier.users_path(&path).and_then(|from| users.get(from).copied());
            let fits = |nth: &usize| matches!(view.lookup(&path), Lookup::Found(Entry::File(it)) if it.bytes == self.len(*nth));
            match kept.filter(fits) {
                Some(nth) => places.insert(path, nth),
                None => places.remove(&path),
            };
        }
        let own_scratch = add_own_scratch(&mut view);
        let firsts = BTreeMap::from_iter(others.into_iter().map(|(name, nth)| {
            let path = name.strip_prefix(OUTSIDE).map(String::from);
            (path.unwrap_or_else(|| child(&view.working_folder, &name)), nth)
        }));
        let mut place = |view: &mut View, path: String, nth| {
            let usual = Attributes { mode: 0o644, modified_s: self.newest_s, modified_ns: 0 };
            graft(view, &path, self.len(nth), self.attributes(nth).unwrap_or(usual));
            places.insert(path, nth);
        };
        firsts.iter().for_each(|(path, &nth)| place(&mut view, path.clone(), nth));
        let unlisted = only_second_names(&view);
        for (second, first) in view.second_names.clone() {
            // `0` is the character after `/`.
            let inside = firsts.range(format!("{first}/")..format!("{first}0"));
            for (path, &nth) in inside.chain(firsts.get_key_value(&first)) {
                place(&mut view, format!("{second}{}", &path[first.len()..]), nth);
            }
        }
        let mut files = ViewFiles::new(view, earlier, places.into_iter());
        files.unlisted = unlisted.into_iter().chain(own_scratch).collect();
        files
    }

    /// Where the contents of a [`ViewFiles`] number or of a place are. A file that has none there is empty, or was never opened.
    fn place(&self, nth: usize) -> Option<usize> {
        match &self.view {
            Some(view) if is_viewed(nth) => view.place(nth),
            _ => Some(nth & !BY_SECOND_NAME),
        }
    }

    fn viewed(&self, nth: usize) -> Option<(&'static str, &'static Version)> {
        self.view.as_ref()?.file(nth)
    }

    pub fn folder_attributes(&self, path: &str) -> Option<Attributes> {
        if let Some(view) = &self.view {
            return view.attributes(path);
        }
        let in_image = || self.image.as_ref()?.manifest.folder_attributes.get(path);
        self.tree.folder_attributes.get(path).or_else(in_image).copied()
    }

    fn list_remote(&mut self) {
        self.by_name.remove(remote_inputs::INPUT_NAME);
        let remote = self.remote_files().into_iter().flat_map(|remote| &remote.inputs);
        for (nth, input) in (self.contents.len()..).zip(remote) {
            self.by_name.insert(input.name.clone(), nth);
            let modified_s = input.object.modified_at;
            self.file_attributes
                .insert(nth, Attributes { mode: 0o644, modified_s, modified_ns: 0 });
        }
    }

    /// What stands for them comes just before the program.
    fn remote_mapping(&self) -> Option<(&'static RemoteFiles, &Range<u64>)> {
        let file = self.mapped.files.iter().nth_back(1)?;
        Some((file.remote?, &file.range))
    }

    pub fn remote_files(&self) -> Option<&'static RemoteFiles> {
        Some(self.remote_mapping()?.0)
    }

    /// The input's offsets among the remote ones, if it is one.
    pub fn remote(&self, nth: usize) -> Option<(&'static RemoteFiles, Range<u64>)> {
        let (files, nth) = (self.remote_files()?, self.place(nth)?);
        Some((files, files.map.offsets(nth.checked_sub(self.contents.len())?)?))
    }

    /// Whether it is a shared folder's input, and has this very path there.
    pub fn is_shared_at(&self, nth: usize, path: &str) -> bool {
        let input =
            || self.remote_files()?.inputs.get(self.place(nth)?.checked_sub(self.contents.len())?);
        let url = input().map(|it| &it.object.url);
        url.is_some_and(|it| it.bucket().is_none() && Some(it.path()) == path.strip_prefix('/'))
    }

    /// The offset among the remote inputs that is mapped at `address`.
    pub fn remote_at(&self, address: u64) -> Option<(&'static RemoteFiles, u64)> {
        let (files, pages) = self.remote_mapping().filter(|(_, pages)| pages.contains(&address))?;
        Some((files, address - pages.start))
    }

    pub fn late_files(&self) -> Option<&'static LateFiles> {
        self.mapped.late
    }

    /// `None` unless the contents are a late file's.
    pub fn late_address(&self, nth: usize) -> Option<u64> {
        late_files::address_of(self.late_files().and_then(|_| self.place(nth))?)
    }

    fn late_at(&self, address: u64) -> Option<&'static LateFile> {
        self.late_files()?.at(address)
    }

    /// Whether a read at `address` would have to wait for a late file.
    pub fn lacks_late_file_at(&self, address: u64) -> bool {
        LATE_SPACE.contains(&address)
            && self.late_files().is_some_and(|it| !it.is_ready_at(address))
    }

    pub fn len(&self, nth: usize) -> u64 {
        if let Some((_, version)) = self.viewed(nth) {
            return version.bytes;
        }
        self.remote(nth)
            .map_or_else(|| self.contents(nth).len() as u64, |(_, it)| it.end - it.start)
    }

    /// Fills `target` from `offset` on. For a remote input, that may hold up this kernel thread.
    pub fn read(&self, nth: usize, offset: u64, target: &mut [u8]) {
        match self.remote(nth) {
            Some((files, offsets)) => _ = files.copy(offsets.start + offset, target, None),
            None => {
                self.copy_or_die(&self.contents(nth)[offset as usize..][..target.len()], target)
            }
        }
    }

    /// `None` if the job has no input of this name.
    fn decode<T: DeserializeOwned>(&self, specs: &[Input], name: &str) -> io::Result<Option<T>> {
        let Some(nth) = specs.iter().position(|spec| spec.name == name) else { return Ok(None) };
        let mut bytes = vec![0; self.contents[nth].len()];
        self.copy_or_die(self.contents[nth], &mut bytes);
        let bad = |error| io::Error::other(format!("the job's input {name} is bad: {error}"));
        stored::decode(&bytes).map(Some).map_err(bad)
    }

    /// The path of a file or a folder of this name, among the data that came with the job.
    pub fn sent_with_name(&self, name: &str) -> Option<&str> {
        let is_users = |folder: &str| {
            let listing = self.view.as_ref().and_then(|it| it.view.folders.get(folder));
            listing.is_some_and(|it| it.access == Access::Write)
        };
        let paths = self.by_name.keys().filter_map(|it| it.strip_prefix(DATA));
        let mut all = paths.flat_map(|it| iter::successors(Some(it), |it| Some(split(it)?.0)));
        all.find(|path| split(path).is_some_and(|it| it.1 == name && is_users(it.0)))
    }

    /// `None` if the job has an image, or no view.
    pub fn lone_program(&self) -> Option<&'static LoneProgram> {
        self.view.as_ref()?.view.lone_program.as_ref()
    }

    /// The place of the image's file at this real path.
    pub fn in_image(&self, path: &str) -> Option<usize> {
        [CODE, DATA].iter().find_map(|kind| self.by_name.get(&format!("{kind}{path}")).copied())
    }

    /// Where a listing shows the input.
    pub fn path_of(&self, nth: usize) -> Option<&str> {
        if let Some((path, _)) = self.viewed(nth) {
            return Some(path);
        }
        let nth = nth & !BY_SECOND_NAME;
        let mut given =
            self.tree.first.iter().filter(|(_, it)| matches!(it, Given::File(it) if *it == nth));
        given.next().map(|(path, _)| path.as_str()).or_else(|| {
            let (name, _) = self.by_name.iter().find(|(_, it)| **it == nth)?;
            name.strip_prefix(CODE).or(name.strip_prefix(DATA))
        })
    }

    /// `None` if the client sent none.
    pub fn attributes(&self, nth: usize) -> Option<Attributes> {
        if let Some((_, version)) = self.viewed(nth) {
            return Some(version.attributes);
        }
        let nth = nth & !BY_SECOND_NAME;
        self.file_attributes.get(&nth).copied().or_else(|| self.image.as_ref()?.attributes(nth))
    }

    /// Whether it is one of the image's executables and libraries.
    pub fn is_code(&self, nth: usize) -> bool {
        let start = self.range(nth).start;
        match self.late_at(start) {
            Some(file) => file.is_code,
            None => self.mapped.file_from(start).is_some_and(|file| file.is_code),
        }
    }

    /// The path and the contents of the one of those that lies at `address`.
    pub fn code_at(&self, address: u64) -> Option<(&str, &'static [u8])> {
        if let Some(file) = self.late_at(address) {
            return Some((file.want.path(), late_contents(file)));
        }
        let (name, &nth) =
            self.by_name.iter().find(|(_, nth)| self.range(**nth).contains(&address))?;
        Some((name.strip_prefix(CODE)?, self.contents[nth]))
    }

    /// How much of an upload there is from `address` on.
    pub fn bytes_from(&self, address: u64) -> u64 {
        if let Some(file) = self.late_at(address) {
            return (file.address + file.bytes).saturating_sub(address);
        }
        let file = self.mapped.file_from(address);
        file.map_or(0, |it| (it.range.start + it.contents.len() as u64).saturating_sub(address))
    }

    /// The place of the program's file, which backtraces read for their names.
    pub fn program(&self) -> usize {
        self.mapped.files.len() - 1
    }

    pub fn contents(&self, nth: usize) -> &'static [u8] {
        match self.late_address(nth) {
            Some(address) => self.late_at(address).map_or(&[], late_contents),
            None => self.place(nth).map_or(&[], |nth| self.contents[nth]),
        }
    }

    /// Copies a part of some [`Self::contents`]. No damaged byte reaches `target`.
    ///
    /// If the part is damaged the worker dies. Its node then fetches the file again, and the threads are restored.
    pub fn copy_or_die(&self, part: &[u8], target: &mut [u8]) {
        self.mapped.copy_checked(part, target).unwrap_or_else(|it| self.mapped.die_of(it));
    }

    /// The whole pages that the input is mapped at.
    pub fn range(&self, nth: usize) -> Range<u64> {
        if let Some(address) = self.late_address(nth) {
            return self.late_at(address).map_or(0..0, late_pages);
        }
        let Some(nth) = self.place(nth) else { return 0..0 };
        if let Some(((_, offsets), (_, pages))) = self.remote(nth).zip(self.remote_mapping()) {
            let end = pages.start + offsets.end.next_multiple_of(PAGE_BYTES);
            return if end <= pages.end { pages.start + offsets.start..end } else { 0..0 };
        }
        self.mapped.files.get(nth).map(|file| file.range.clone()).unwrap_or_else(|| {
            let Range { start, end } = self.contents[nth].as_ptr_range();
            start as u64..(end as u64).next_multiple_of(PAGE_BYTES)
        })
    }

    /// Whether `range` lies in one of them.
    pub fn hold(&self, range: &Range<u64>) -> bool {
        match self.late_at(range.start) {
            Some(file) => range.end <= late_pages(file).end,
            None => {
                self.mapped.file_from(range.start).is_some_and(|file| range.end <= file.range.end)
            }
        }
    }
}
