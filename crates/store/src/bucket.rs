//! A store's URL, and the few calls that are made of it. Each has a deadline, and names its object if it fails.

use std::{
    collections::BTreeSet, env, fmt, ops::Range, path::PathBuf, str::FromStr, sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{
    Error, ListResult, ObjectStore, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    local::LocalFileSystem,
    path::Path,
};
use tollgate_wire::durable;

const FORMS: &str = "a store is s3://bucket/prefix or file:///folder";
/// Any of these says where credentials come from.
const CREDENTIALS: [&str; 5] = [
    "AWS_ACCESS_KEY_ID",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
    "AWS_METADATA_ENDPOINT",
];
/// A folder that lacks this file may be where a volume should be mounted.
const MARKER: &str = "tollgate-store";
/// For an object that is read, or a large one that is written.
const PATIENCE: Duration = Duration::from_secs(30);

/// Where a store is.
#[derive(Clone, Debug)]
pub struct Url {
    text: String,
    place: Place,
}

#[derive(Clone, Debug)]
enum Place {
    Folder(PathBuf),
    S3 { bucket: String, prefix: Path, options: Vec<(AmazonS3ConfigKey, String)>, has_role: bool },
}

impl FromStr for Url {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let url = url::Url::parse(text).ok().context(FORMS)?;
        ensure!(
            url.username().is_empty() && url.password().is_none(),
            "a store's URL is no secret; put credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
        );
        ensure!(url.fragment().is_none() && url.port().is_none(), FORMS);
        let place = if text.starts_with("file:///") && url.query().is_none() {
            Place::Folder(url.to_file_path().ok().context(FORMS)?)
        } else {
            ensure!(text.starts_with("s3://"), FORMS);
            let (mut options, mut has_role) = (Vec::new(), false);
            for (name, value) in url.query_pairs() {
                match (&*name, &*value) {
                    ("endpoint", _) => options.push((AmazonS3ConfigKey::S3Endpoint, value.into())),
                    ("region", _) => options.push((AmazonS3ConfigKey::Region, value.into())),
                    ("credentials", "instance") => has_role = true,
                    _ => {
                        bail!("s3:// takes only endpoint=URL, region=NAME and credentials=instance")
                    }
                }
            }
            let bucket = url.host_str().context(FORMS)?.into();
            Place::S3 { bucket, prefix: Path::from_url_path(url.path())?, options, has_role }
        };
        Ok(Self { text: text.into(), place })
    }
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

impl Url {
    /// Whether this is meant as a URL, and not as a path.
    pub fn is_meant(text: &str) -> bool {
        text.split_once("://").is_some_and(|(scheme, _)| scheme.chars().all(char::is_alphanumeric))
    }

    /// What other programs put before the name of one of its objects.
    pub fn root(&self) -> String {
        let root = match &self.place {
            Place::Folder(dir) => dir.display().to_string(),
            Place::S3 { bucket, prefix, .. } => format!("s3://{bucket}/{prefix}"),
        };
        root.trim_end_matches('/').into()
    }

    /// Creates its folder, if it is one, and the file without which no server writes there.
    pub fn create_folder(&self) -> Result<()> {
        let Place::Folder(dir) = &self.place else { return Ok(()) };
        let note = b"Tollgate ships to this folder only while this file is here.\n";
        durable::create_folder(dir, 0o777)
            .and_then(|()| durable::replace_file(&dir.join(MARKER), note))
            .with_context(|| format!("cannot create {}", dir.display()))
    }
}

/// A folder of a store.
#[derive(Clone)]
pub struct Bucket {
    store: Arc<dyn ObjectStore>,
    is_on_disk: bool,
    prefix: Path,
    /// The same from the store's URL on, which is how users know it.
    folder: String,
    /// The folders whose objects it shows beside its own, nearest first. Nothing is written there.
    inherited: Vec<String>,
    patience: Duration,
}

impl Bucket {
    /// It may wait for the disk.
    pub fn open(url: &Url) -> Result<Self> {
        let (store, prefix): (Arc<dyn ObjectStore>, _) = match &url.place {
            Place::Folder(dir) => {
                ensure!(dir.is_dir(), "there is no folder {}", dir.display());
                (Arc::new(LocalFileSystem::new_with_prefix(dir)?.with_fsync(true)), Path::ROOT)
            }
            Place::S3 { bucket, prefix, options, has_role } => {
                // Otherwise it would try the machine's metadata address, which may be anybody's.
                ensure!(
                    *has_role || CREDENTIALS.iter().any(|name| env::var_os(name).is_some()),
                    "no credentials for the store: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or \
                     add ?credentials=instance to its URL"
                );
                (Arc::new(s3(bucket, options).build()?), prefix.clone())
            }
        };
        let is_on_disk = matches!(url.place, Place::Folder(_));
        Ok(Self {
            store,
            is_on_disk,
            prefix,
            folder: String::new(),
            inherited: Vec::new(),
            patience: PATIENCE,
        })
    }

    /// One of its folders.
    pub fn within(&self, folder: &str) -> Self {
        let inherited = self.inherited.iter().map(|it| format!("{it}{folder}/")).collect();
        Self { folder: self.full_name(folder) + "/", inherited, ..self.clone() }
    }

    /// One of its folders, which also shows what these others of its folders have.
    pub fn within_inheriting(&self, folder: &str, others: impl Iterator<Item = String>) -> Self {
        let inherited = others.map(|it| self.full_name(&it) + "/").collect();
        Self { inherited, ..self.within(folder) }
    }

    /// The full names that an object may have.
    fn full_names(&self, name: &str) -> Vec<String> {
        [&self.folder].into_iter().chain(&self.inherited).map(|it| format!("{it}{name}")).collect()
    }

    /// What to call an object that it lacks.
    pub fn missing_name(&self, name: &str) -> String {
        let others = self.inherited.iter().map(|it| format!(" (or in {it})")).collect::<String>();
        self.full_name(name) + &others
    }

    /// The same folder, with another deadline for each call.
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }

    /// An object's name from the store's URL on.
    pub fn full_name(&self, name: &str) -> String {
        format!("{}{name}", self.folder)
    }

    pub async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        let put = async |path| self.store.put(&path, bytes.into()).await;
        self.check_volume().await?;
        self.call("write", &self.full_name(name), put).await?;
        self.check_volume().await
    }

    /// Fails if the store is a folder whose volume is away, where a write would create all that is missing.
    pub async fn check_volume(&self) -> Result<()> {
        let top = Self { folder: String::new(), inherited: Vec::new(), ..self.clone() };
        ensure!(
            !self.is_on_disk || top.has(MARKER).await.context("cannot write to the store")?,
            "the store's folder lacks the file {MARKER}; mount its volume, or run `tollgate store attach` again"
        );
        Ok(())
    }

    /// Gives an object's full name and its bytes, and none only if the store says that there is no such object.
    pub async fn get(&self, name: &str) -> Result<Option<(String, Bytes)>> {
        for name in self.full_names(name) {
            let get = async |path| self.store.get(&path).await?.bytes().await;
            let get = async |path| unless_missing(get(path).await);
            if let Some(bytes) = self.call("read", &name, get).await? {
                return Ok(Some((name, bytes)));
            }
        }
        Ok(None)
    }

    /// Some bytes of an object. It gives fewer if the object is too short, and none if there is no such object.
    pub async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let get = async |path| match self.store.get_range(&path, range.clone()).await {
            Err(Error::Generic { .. }) if self.store.head(&path).await?.size < range.end => {
                Ok(Bytes::new())
            }
            result => result,
        };
        self.call("read", &self.full_name(name), async |path| unless_missing(get(path).await)).await
    }

    pub async fn has(&self, name: &str) -> Result<bool> {
        for name in self.full_names(name) {
            let head = async |path| unless_missing(self.store.head(&path).await);
            if self.call("read", &name, head).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The names of the folders and objects directly in `folder`.
    pub async fn list(&self, folder: &str) -> Result<Vec<String>> {
        let mut names = BTreeSet::new();
        for folder in self.full_names(folder) {
            let list = async |path| self.store.list_with_delimiter(Some(&path)).await;
            let ListResult { common_prefixes, objects, .. } =
                self.call("list", &folder, list).await?;
            let paths =
                common_prefixes.into_iter().chain(objects.into_iter().map(|it| it.location));
            names.extend(paths.filter_map(|it| it.filename().map(String::from)));
        }
        Ok(Vec::from_iter(names))
    }

    /// The names in `folder` that sort behind `after`. It may have years of objects, so the deadline is for each.
    pub async fn list_long(&self, folder: &str, after: &str) -> Result<Vec<String>> {
        let mut names = BTreeSet::new();
        for folder in self.full_names(folder) {
            let list = async |it: Path| {
                Ok(self.store.list_with_offset(Some(&it), &it.clone().join(after)))
            };
            let mut objects = self.call("list", &folder, list).await?;
            while let Some(object) =
                self.call("list", &folder, async |_| objects.try_next().await).await?
            {
                names.extend(object.location.filename().map(String::from));
            }
        }
        Ok(Vec::from_iter(names))
    }

    /// Makes a call about the object or folder with this full name.
    async fn call<T>(
        &self,
        verb: &str,
        name: &str,
        call: impl AsyncFnOnce(Path) -> Result<T, Error>,
    ) -> Result<T> {
        let path = Path::parse(format!("{}/{name}", self.prefix).trim_matches('/'))?;
        let why = match tokio::time::timeout(self.patience, call(path)).await {
            Ok(Ok(answer)) => return Ok(answer),
            Ok(Err(Error::PermissionDenied { .. } | Error::Unauthenticated { .. })) => {
                "it refuses the credentials".into()
            }
            Ok(Err(error)) => describe(error.into()),
            Err(_) => format!("no answer in {} s", self.patience.as_secs()),
        };
        Err(anyhow!("cannot {verb} /{name} in the store: {why}"))
    }
}

fn s3(bucket: &str, options: &[(AmazonS3ConfigKey, String)]) -> AmazonS3Builder {
    let retry = RetryConfig { max_retries: 2, ..RetryConfig::default() };
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
    let builder = options.iter().fold(builder, |it, (name, value)| it.with_config(*name, value));
    let endpoint = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint]
        .iter()
        .find_map(|it| builder.get_config_value(it));
    let is_plain = endpoint.is_some_and(|it| it.starts_with("http://"));
    builder.with_allow_http(is_plain).with_http_connector(crate::http::Connector)
}

fn unless_missing<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::NotFound { .. }) => Ok(None),
        result => result.map(Some),
    }
}

/// Its causes repeat each other, and a server's answer may be long and have any characters.
fn describe(error: anyhow::Error) -> String {
    const CHARS_MAX: usize = 300;
    let cause = error.root_cause().to_string();
    if cause.contains("403 Forbidden") {
        return "it refuses the credentials".into();
    }
    cause.chars().map(|it| if it.is_control() { ' ' } else { it }).take(CHARS_MAX).collect()
}

#[cfg(test)]
mod tests {
    use super::Url;

    #[test]
    fn a_url_is_taken_only_if_it_has_one_meaning_and_no_secret() {
        for text in ["s3://b", "s3://b/a/c/?region=r&endpoint=http://127.0.0.1:1", "file:///a b"] {
            assert_eq!(text.parse::<Url>().unwrap().to_string(), text);
        }
        for text in
            ["", "/a", "file://a/b", "file:///a?b", "s3://", "s3://k:s@b", "s3://b?x=1", "gs://b"]
        {
            assert!(text.parse::<Url>().is_err(), "{text}");
        }
    }
}
