//! From files on this machine to a running job. A file that the cluster has is not sent again.

use crate::pack::{Pack, ordinary_file_bytes};
use crate::prefetch::Files;
use crate::{Client, Error, FetchRecord, Mappings, RequestId, Snapshot, Workspace, originals};
use rayon::prelude::*;
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io,
    path::{Path, PathBuf},
    time::Duration,
};
use tidewater_model::JobId;
use tidewater_model::{
    Digest, STDIN_VARIABLE,
    api::{Batch, ClusterInfo, InputRef, JobInfo, Submit},
    changes::Origin,
    image::{FIXED, MANIFEST, is_code},
    objects::{InputUrl, S3Config, Stores, Url},
    stored,
    workspace::{SOFTWARE_VIEW, VIEW},
};

/// A longer list of inputs would weigh on the job's record, so its files are sent in packs.
const LONGEST_LIST_BYTES: usize = 32 << 10;
/// What each input takes of that, apart from its name.
const LISTED_BYTES: usize = 42;
/// A folder of an image is sent in packs if it has more files, since each takes a request at every start.
const MOST_UNPACKED_FILES: usize = 16;

/// A job as its user describes it.
#[derive(Clone, Debug, PartialEq)]
pub struct Launch {
    /// A path, or a name on `PATH`. Its interpreter and libraries go with it.
    pub program: PathBuf,
    /// Other commands, which go in the same way.
    pub with: Vec<PathBuf>,
    /// Folders that the job finds at their own paths, with their `bin` on its `PATH`.
    pub images: Vec<PathBuf>,
    pub args: Vec<String>,
    pub env: Vec<(String, String)>,
    /// Files and folders that are sent with the job, wherever they lie.
    pub inputs: Vec<PathBuf>,
    /// The file that its standard input is a copy of.
    pub stdin_source: Option<PathBuf>,
    /// With one, the job finds every file at its own path. With none, it starts in a folder that holds only its inputs,
    /// under their base names.
    pub workspace: Option<Workspace>,
    /// More inputs, which nodes fetch as they are read.
    pub remote_inputs: Vec<Url>,
    /// The folder in which its files are published.
    pub output: Option<Url>,
    /// By default, as the `AWS_` variables say.
    pub s3: Option<S3Config>,
    pub ranks: u64,
    /// How many cores its one rank may use at once.
    pub cpus: u32,
    pub tenant: Option<String>,
    pub memory_cap_bytes: Option<u64>,
    pub checkpoint_every: Option<Duration>,
    pub one_cpu_kind: bool,
    /// `None` leaves the choice to the cluster.
    pub recovery: Option<tidewater_model::Recovery>,
    pub batch: Batch,
}

/// How far the upload of one file has got.
#[derive(Clone, Copy, Debug)]
pub struct Upload<'a> {
    pub path: &'a Path,
    pub sent_bytes: u64,
    pub total_bytes: u64,
}

impl Launch {
    /// One thread, checkpointed each minute.
    pub fn new(program: impl Into<PathBuf>) -> Self {
        Self {
            program: program.into(),
            with: Vec::new(),
            images: Vec::new(),
            args: Vec::new(),
            env: Vec::new(),
            inputs: Vec::new(),
            stdin_source: None,
            workspace: None,
            remote_inputs: Vec::new(),
            output: None,
            s3: None,
            ranks: 1,
            cpus: 1,
            tenant: None,
            memory_cap_bytes: None,
            checkpoint_every: Some(Duration::from_secs(60)),
            one_cpu_kind: false,
            recovery: None,
            batch: Batch::default(),
        }
    }

    /// Where its program is on this machine.
    pub fn find_program(&self) -> Result<PathBuf, Error> {
        crate::prefetch::Commands::new(self)?.find(&self.program)
    }

    pub(crate) fn stdin_name(&self) -> Option<&String> {
        self.env.iter().find(|(name, _)| name == STDIN_VARIABLE).map(|(_, file)| file)
    }

    /// Whether this one of its inputs is its standard input.
    pub(crate) fn is_stdin(&self, input: &Path) -> bool {
        self.stdin_name().is_some_and(|name| input.file_name().is_some_and(|it| it == &name[..]))
    }

    fn stores(&self, named: BTreeSet<(String, Url)>) -> Result<Stores, Error> {
        let inputs = named.into_iter().map(|(name, url)| InputUrl { name, url });
        let mut stores = Stores { inputs: inputs.collect(), output: self.output.clone(), s3: None };
        if stores.urls().any(|url| url.bucket().is_some()) {
            stores.s3 = Some(self.s3.clone().map_or_else(crate::s3::s3_config_from_env, Ok)?);
        }
        Ok(stores)
    }

    /// None, or all but the standard input.
    fn take_files_to_pack(
        &self,
        files: &mut BTreeMap<String, PathBuf>,
    ) -> BTreeMap<String, PathBuf> {
        let are_many = are_too_many_to_list(files);
        let stdin = self.stdin_name();
        files.extract_if(.., |name, _| are_many && Some(name) != stdin).collect()
    }
}

fn are_too_many_to_list(files: &Files) -> bool {
    files.keys().map(|name| name.len() + LISTED_BYTES).sum::<usize>() > LONGEST_LIST_BYTES
}

struct Packs {
    data: Vec<Pack>,
    software: Vec<Pack>,
}

/// Says which files are uploaded one by one, and which in packs.
fn divide(
    launch: &Launch,
    Snapshot { ahead, copies, .. }: &Snapshot,
) -> Result<(Files, Packs), Error> {
    let (mut files, mut others, mut packs) = (copies.clone(), ahead.others.clone(), Vec::new());
    files.extend(ahead.inputs.clone());
    let data = Pack::all(launch.take_files_to_pack(&mut files))?;
    for folder in ahead.folders.iter().cloned() {
        match folder.len() > MOST_UNPACKED_FILES {
            true => packs.extend(Pack::all(folder)?),
            false => others.extend(folder),
        }
    }
    if are_too_many_to_list(&others) {
        packs.extend(Pack::all(others.extract_if(.., |name, _| is_code(name)).collect())?);
        packs.extend(Pack::all(std::mem::take(&mut others))?);
    }
    files.append(&mut others);
    Ok((files, Packs { data, software: packs }))
}

/// A key for [`Submit`] that no other submission has.
pub fn fresh_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}

impl Client {
    /// Uploads what the job needs, and submits it.
    pub fn start(&self, launch: &Launch) -> Result<JobInfo, Error> {
        let snapshot = Snapshot::take(launch)?;
        let prepared = self.prepare_from(launch, &snapshot, &mut |_| ())?;
        self.start_prepared(&RequestId::default(), launch, &snapshot, prepared)
    }

    /// Submits what [`Client::prepare_from`] made of `launch` and `snapshot`, uploading again if that is needed.
    pub fn start_prepared(
        &self,
        request: &RequestId,
        launch: &Launch,
        snapshot: &Snapshot,
        prepared: Submit,
    ) -> Result<JobInfo, Error> {
        match self.submit_as(request, &prepared) {
            // A controller may have failed with the only copy of an upload.
            Err(error) if error.is_not_found() => self.submit_as(
                request,
                &Submit { key: prepared.key, ..self.prepare_from(launch, snapshot, &mut |_| ())? },
            ),
            outcome => outcome,
        }
    }

    /// As [`Client::prepare_from`], for this machine's files as they are now.
    pub fn prepare(&self, launch: &Launch, show: &mut dyn FnMut(Upload)) -> Result<Submit, Error> {
        self.prepare_from(launch, &Snapshot::take(launch)?, show)
    }

    /// Uploads what the job needs of `snapshot`. The result can be submitted many times, under fresh keys.
    pub fn prepare_from(
        &self,
        launch: &Launch,
        snapshot: &Snapshot,
        show: &mut dyn FnMut(Upload),
    ) -> Result<Submit, Error> {
        let (ahead, stores) = (&snapshot.ahead, launch.stores(snapshot.remote.clone())?);
        let cluster = self.cluster()?;
        let is_new = launch.cpus > 1 || snapshot.origin.is_some();
        let job_format = if is_new { ClusterInfo::JOB_FORMAT } else { 1 };
        if cluster.job_format < job_format {
            return Err(Error::Invalid(
                "the cluster runs an earlier release, which would misread this job; upgrade it, or use its own `tidewater`".into(),
            ));
        }
        let has_estimates = || {
            let sent = ahead.folders.iter().chain([&ahead.others, &ahead.inputs, &snapshot.copies]);
            sent.flat_map(Files::values)
                .chain([&ahead.program])
                .any(|it| crate::estimates::are_in(it))
        };
        let one_cpu_kind = launch.one_cpu_kind || cluster.has_mixed_cpus && has_estimates();
        let (files, packs) = divide(launch, snapshot)?;
        let program = self.upload(&ahead.program, show)?;
        let mut inputs = self.upload_inputs(snapshot, files, packs, show)?;
        let (view, software) = snapshot.encode_view().unzip();
        let described = [
            (MANIFEST, ahead.manifest.as_ref().map(stored::encode)),
            (VIEW, view),
            (SOFTWARE_VIEW, software),
            (FIXED, ahead.has_fixed_programs.then(Vec::new)),
        ];
        for (name, bytes) in described.into_iter().filter_map(|(name, it)| Some((name, it?))) {
            // It is no file of the user's, so its upload is not shown.
            inputs.push(self.upload_bytes(name, &bytes, &mut |_| ())?);
        }
        Ok(Submit {
            key: fresh_key(),
            tenant: launch.tenant.clone(),
            name: base_name(&launch.program)?,
            program,
            args: launch.args.clone(),
            env: ahead.env.clone(),
            inputs,
            ranks: launch.ranks,
            cpus: launch.cpus,
            memory_cap_bytes: launch.memory_cap_bytes,
            checkpoint_every_s: launch.checkpoint_every.map(|every| every.as_secs_f64()),
            one_cpu_kind,
            recovery: launch.recovery,
            batch: Batch { origin: self.origin_of(launch, snapshot)?, ..launch.batch.clone() },
            stores,
        })
    }

    /// It names the jobs before this one whose changes the snapshot lacks.
    fn origin_of(&self, launch: &Launch, snapshot: &Snapshot) -> Result<Option<Origin>, Error> {
        let Some(mut origin) = snapshot.origin.clone() else { return Ok(None) };
        for name in &launch.batch.after {
            let job = match self.job(name) {
                // The submission says what is wrong with it.
                Err(Error::Refused { .. }) => continue,
                job => job?.id,
            };
            origin.earlier.extend(self.origin(job)?.into_iter().flat_map(|it| it.earlier));
            origin.earlier.push(job.to_string());
        }
        let mut seen = BTreeSet::new();
        for id in std::mem::take(&mut origin.earlier) {
            let Ok(job) = id.parse() else { continue };
            FetchRecord::sum_up_tasks(job, || self.tasks_with_changes(job))?;
            let folders = FetchRecord::folders_of(job, snapshot.taken_ns);
            if seen.insert(id.clone()) && !folders.contains(Path::new("/")) {
                let folders = Vec::from_iter(folders.iter().map(|it| it.to_string_lossy().into()));
                origin.applied_in.extend((!folders.is_empty()).then(|| (id.clone(), folders)));
                origin.earlier.push(id);
            }
        }
        Ok(Some(origin))
    }

    /// `None` unless the array has ended, and is still whole.
    fn tasks_with_changes(&self, array: JobId) -> Result<Option<BTreeSet<u32>>, Error> {
        let listed = self
            .job(array)
            .and_then(|it| it.state.has_ended().then(|| self.changes(array, false)).transpose());
        match listed {
            Err(Error::Refused { .. }) => Ok(None),
            listed => Ok(listed?.map(|all| all.iter().filter_map(|it| it.task).collect())),
        }
    }

    fn upload_bytes(
        &self,
        name: &str,
        bytes: &[u8],
        show: &mut dyn FnMut(Upload),
    ) -> Result<InputRef, Error> {
        let digest = self.upload_contents(name.as_ref(), None, || Ok(bytes), show)?;
        Ok(InputRef { name: name.into(), digest, is_pack: false })
    }

    fn upload_inputs(
        &self,
        snapshot: &Snapshot,
        files: Files,
        packs: Packs,
        show: &mut dyn FnMut(Upload),
    ) -> Result<Vec<InputRef>, Error> {
        let is_fetched_here = snapshot.origin.is_some();
        let is_asked = is_fetched_here || !packs.software.is_empty();
        let mapped = if is_asked { Mappings::now() } else { Mappings::default() };
        let data = packs.data.iter().filter(|_| is_fetched_here);
        let mut sent = Vec::from_iter(data.flat_map(Pack::digests));
        let mut inputs: Vec<_> = files
            .iter()
            .map(|(name, path)| {
                let digest = match name.ends_with('/') {
                    true => self.upload_contents(path, None, || Ok(io::empty()), show)?,
                    false => self.upload(path, show)?,
                };
                sent.push((path, digest));
                Ok(InputRef { name: name.clone(), digest, is_pack: false })
            })
            .collect::<Result<_, Error>>()?;
        if is_fetched_here {
            originals::note(snapshot.taken_ns, &sent, &mapped);
        }
        // Data is always hashed again, since a store through a mapping may leave its times alone.
        let software = packs
            .software
            .par_iter()
            .map(|it| Ok((it, Some(it.remembered_hash(&mapped, snapshot.taken_ns)?))));
        let software: Vec<_> = software.collect::<Result<_, Error>>()?;
        for (pack, known) in packs.data.iter().map(|it| (it, None)).chain(software) {
            let name = pack.name();
            let digest = self.upload_contents(Path::new(&name), known, || Ok(pack.open()), show)?;
            inputs.push(InputRef { name, digest, is_pack: true });
        }
        Ok(inputs)
    }

    fn upload(&self, path: &Path, show: &mut dyn FnMut(Upload)) -> Result<Digest, Error> {
        ordinary_file_bytes(path)?;
        self.upload_file(path, &File::open(path).map_err(Error::file(path))?, show)
    }
}

pub(crate) fn base_name(path: &Path) -> Result<String, Error> {
    // A link keeps its own name. Only `.` and its like are resolved.
    let named = match path.file_name() {
        Some(_) => path.to_owned(),
        None => path.canonicalize().map_err(Error::file(path))?,
    };
    let name = named.file_name().and_then(|name| name.to_str());
    name.map(String::from)
        .ok_or_else(|| Error::Invalid(format!("{} needs a name in UTF-8", path.display())))
}
