//! From files on this machine to a running job. A file that the cluster has is not sent again.

use crate::image::{self, Files, Image};
use crate::input_files::InputFiles;
use crate::pack::{Pack, ordinary_file_bytes};
use crate::{Client, Error, http::LONG_SILENCE};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
    time::Duration,
};
use tidewater_model::{
    Digest, STDIN_VARIABLE,
    api::{Batch, ClusterInfo, InputRef, JobInfo, Submit},
    image::{ATTRIBUTES, FIXED, MANIFEST, is_code},
    objects::{InputUrl, S3Config, Stores, Url},
    stored,
};
use ureq::{
    SendBody,
    http::{Method, Request, header},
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
    /// Files and folders. The job finds each at the path that names it here, and by its base name if that is free.
    pub inputs: Vec<PathBuf>,
    pub no_base_names: bool,
    /// Ships each command that the arguments or a shell script name, and fails the job if it executes another that this machine has.
    pub find_commands: bool,
    /// Relative paths of files and folders that the job can only list. It fails if it uses one of those files.
    pub withheld: Vec<PathBuf>,
    /// More inputs, which nodes fetch as they are read.
    pub remote_inputs: Vec<Url>,
    /// The folder in which its files are published.
    pub output: Option<Url>,
    /// By default, as the `AWS_` variables say.
    pub s3: Option<S3Config>,
    pub ranks: u64,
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
            no_base_names: false,
            find_commands: false,
            withheld: Vec::new(),
            remote_inputs: Vec::new(),
            output: None,
            s3: None,
            ranks: 1,
            tenant: None,
            memory_cap_bytes: None,
            checkpoint_every: Some(Duration::from_secs(60)),
            one_cpu_kind: false,
            recovery: None,
            batch: Batch::default(),
        }
    }

    pub(crate) fn stdin_name(&self) -> Option<&String> {
        self.env.iter().find(|(name, _)| name == STDIN_VARIABLE).map(|(_, file)| file)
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

/// A key for [`Submit`] that no other submission has.
pub fn fresh_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}

impl Client {
    /// Uploads what the job needs, and submits it.
    pub fn start(&self, launch: &Launch) -> Result<JobInfo, Error> {
        self.start_prepared(launch, self.prepare(launch, &mut |_| ())?)
    }

    /// Submits what [`Client::prepare`] made of `launch`, uploading again if that is needed.
    pub fn start_prepared(&self, launch: &Launch, prepared: Submit) -> Result<JobInfo, Error> {
        match self.submit(&prepared) {
            // A controller may have failed with the only copy of an upload.
            Err(error) if error.is_not_found() => {
                self.submit(&Submit { key: prepared.key, ..self.prepare(launch, &mut |_| ())? })
            }
            outcome => outcome,
        }
    }

    /// Uploads what the job needs. The result can be submitted many times, under fresh keys.
    pub fn prepare(&self, launch: &Launch, show: &mut dyn FnMut(Upload)) -> Result<Submit, Error> {
        let (program, image) = image::gather(launch)?;
        let found = image.as_ref().map_or(&[][..], |it| &it.inputs);
        let InputFiles { mut files, remote, attributes, .. } =
            InputFiles::gather(launch, found, image.as_ref().map(|it| &it.manifest))?;
        let stores = launch.stores(remote)?;
        let cluster = self.cluster()?;
        let has_estimates = || {
            let shipped = image.iter().flat_map(|it| it.folders.iter().chain([&it.others]));
            shipped
                .chain([&files])
                .flat_map(Files::values)
                .chain([&program])
                .any(|it| crate::estimates::are_in(it))
        };
        let one_cpu_kind = launch.one_cpu_kind || cluster.has_mixed_cpus && has_estimates();
        let packs = Pack::all(launch.take_files_to_pack(&mut files))?;
        if cluster.job_format < ClusterInfo::JOB_FORMAT {
            return Err(Error::Invalid(
                "the cluster runs an earlier release, which would misread this job; upgrade it, or use its own `tidewater`".into(),
            ));
        }
        let program = self.upload(&program, show)?;
        let mut inputs = self.upload_inputs(files, packs, show)?;
        if !attributes.by_name.is_empty() || !attributes.second_names.is_empty() {
            // It is no file of the user's, so its upload is not shown.
            inputs.push(self.upload_bytes(
                ATTRIBUTES,
                &stored::encode(&attributes),
                &mut |_| (),
            )?);
        }
        let env = image.as_ref().map_or(&launch.env, |image| &image.env).clone();
        if let Some(image) = image {
            inputs.extend(self.upload_image(image, show)?);
        }
        Ok(Submit {
            key: fresh_key(),
            tenant: launch.tenant.clone(),
            name: base_name(&launch.program)?,
            program,
            args: launch.args.clone(),
            env,
            inputs,
            ranks: launch.ranks,
            memory_cap_bytes: launch.memory_cap_bytes,
            checkpoint_every_s: launch.checkpoint_every.map(|every| every.as_secs_f64()),
            one_cpu_kind,
            recovery: launch.recovery,
            batch: launch.batch.clone(),
            stores,
        })
    }

    fn upload_image(
        &self,
        image: Image,
        show: &mut dyn FnMut(Upload),
    ) -> Result<Vec<InputRef>, Error> {
        let Image { manifest, folders, mut others, has_fixed_programs, .. } = image;
        let mut packs = Vec::new();
        for mut files in folders {
            match files.len() > MOST_UNPACKED_FILES {
                true => packs.extend(Pack::all(files)?),
                false => others.append(&mut files),
            }
        }
        if are_too_many_to_list(&others) {
            packs.extend(Pack::all(others.extract_if(.., |name, _| is_code(name)).collect())?);
            packs.extend(Pack::all(std::mem::take(&mut others))?);
        }
        let mut inputs = self.upload_inputs(others, packs, show)?;
        inputs.push(self.upload_bytes(MANIFEST, &stored::encode(&manifest), show)?);
        if has_fixed_programs {
            inputs.push(self.upload_bytes(FIXED, &[], &mut |_| ())?);
        }
        Ok(inputs)
    }

    fn upload_bytes(
        &self,
        name: &str,
        bytes: &[u8],
        show: &mut dyn FnMut(Upload),
    ) -> Result<InputRef, Error> {
        let digest = self.upload_contents(name.as_ref(), || Ok(bytes), show)?;
        Ok(InputRef { name: name.into(), digest, is_pack: false })
    }

    fn upload_inputs(
        &self,
        files: Files,
        packs: Vec<Pack>,
        show: &mut dyn FnMut(Upload),
    ) -> Result<Vec<InputRef>, Error> {
        let mut inputs: Vec<_> = files
            .into_iter()
            .map(|(name, path)| {
                let digest = match name.ends_with('/') {
                    true => self.upload_contents(&path, || Ok(io::empty()), show)?,
                    false => self.upload(&path, show)?,
                };
                Ok(InputRef { name, digest, is_pack: false })
            })
            .collect::<Result<_, Error>>()?;
        for pack in packs {
            let name = pack.name();
            let digest = self.upload_contents(Path::new(&name), || Ok(pack.open()), show)?;
            inputs.push(InputRef { name, digest, is_pack: true });
        }
        Ok(inputs)
    }

    fn upload(&self, path: &Path, show: &mut dyn FnMut(Upload)) -> Result<Digest, Error> {
        ordinary_file_bytes(path)?;
        self.upload_contents(path, || File::open(path), show)
    }

    /// `path` is only for messages.
    fn upload_contents<R: Read>(
        &self,
        path: &Path,
        open: impl Fn() -> io::Result<R>,
        show: &mut dyn FnMut(Upload),
    ) -> Result<Digest, Error> {
        let open = || open().map_err(Error::file(path));
        let mut hasher = blake3::Hasher::new();
        hasher.update_reader(open()?).map_err(Error::file(path))?;
        let (digest, total_bytes) = (Digest(hasher.finalize().into()), hasher.count());

        let route = format!("blobs/{digest}");
        // The leader answers only once it has read the whole file back, and it is on a majority of disks.
        self.however_long(|| {
            match self.bytes(Method::HEAD, &route) {
                Ok(_) => return Ok(()),
                Err(error) if error.is_not_found() => {}
                // A reply to HEAD has no body to give the reason in.
                Err(error @ Error::Refused { .. }) => {
                    return Err(self.cluster().err().unwrap_or(error));
                }
                Err(error) => return Err(error),
            }
            self.retry(|controller| {
                let upload = Upload { path, sent_bytes: 0, total_bytes };
                let mut file = Watched { file: open()?.take(total_bytes), upload, show };
                let request = Request::put("/").header(header::CONTENT_LENGTH, total_bytes);
                controller.run(request, &route, SendBody::from_reader(&mut file), LONG_SILENCE)
            })
            .map(drop)
        })?;
        Ok(digest)
    }
}

/// Reports on a file as it is read.
struct Watched<'a, R> {
    file: io::Take<R>,
    upload: Upload<'a>,
    show: &'a mut dyn FnMut(Upload),
}

impl<R: Read> Read for Watched<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.file.read(buffer)?;
        self.upload.sent_bytes += len as u64;
        (self.show)(self.upload);
        Ok(len)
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
