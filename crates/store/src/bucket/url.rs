//! A store's URL.

use std::{fmt, path::PathBuf, str::FromStr};

use anyhow::{Context, Result, bail, ensure};
use object_store::path::Path;

const FORMS: &str = "a store is s3://bucket/prefix or file:///folder";
const NO_SECRET: &str =
    "a store's URL is no secret; put credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY";

/// Where a store is.
#[derive(Clone, Debug)]
pub struct Url {
    text: String,
    pub(super) place: Place,
}

#[derive(Clone, Debug)]
pub(super) enum Place {
    Folder(PathBuf),
    S3(S3Place),
}

#[derive(Clone, Debug, Default)]
pub(super) struct S3Place {
    pub bucket: String,
    pub prefix: Path,
    pub endpoint: Option<String>,
    pub region: Option<String>,
    /// Whether it may ask the machine's metadata address for credentials.
    pub has_role: bool,
}

impl FromStr for Url {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let url = Self::recorded(text)?;
        let pairs = url::Url::parse(text)?;
        for (_, endpoint) in pairs.query_pairs().filter(|(name, _)| name == "endpoint") {
            let endpoint = url::Url::parse(&endpoint).ok();
            let endpoint = (endpoint.filter(|it| matches!(it.scheme(), "http" | "https")))
                .context("a store's endpoint is http://HOST:PORT or https://HOST:PORT")?;
            let has_more = endpoint.query().or(endpoint.fragment()).is_some();
            ensure!(!has_user(&endpoint) && !has_more, NO_SECRET);
        }
        Ok(url)
    }
}

fn has_user(url: &url::Url) -> bool {
    !url.username().is_empty() || url.password().is_some()
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

impl Url {
    /// Reads a URL that a cluster has recorded. An earlier release may have accepted a password in its endpoint.
    pub fn recorded(text: &str) -> Result<Self> {
        let url = url::Url::parse(text).ok().context(FORMS)?;
        ensure!(!has_user(&url), NO_SECRET);
        ensure!(url.fragment().is_none() && url.port().is_none(), FORMS);
        let place = if text.starts_with("file:///") && url.query().is_none() {
            Place::Folder(url.to_file_path().ok().context(FORMS)?)
        } else {
            ensure!(text.starts_with("s3://"), FORMS);
            let (bucket, prefix) =
                (url.host_str().context(FORMS)?, Path::from_url_path(url.path())?);
            let mut place = S3Place { bucket: bucket.into(), prefix, ..S3Place::default() };
            for (name, value) in url.query_pairs() {
                match (&*name, &*value) {
                    ("endpoint", _) => place.endpoint = Some(value.into()),
                    ("region", _) => place.region = Some(value.into()),
                    ("credentials", "instance") => place.has_role = true,
                    _ => {
                        bail!("s3:// takes only endpoint=URL, region=NAME and credentials=instance")
                    }
                }
            }
            Place::S3(place)
        };
        Ok(Self { text: text.into(), place })
    }

    /// Whether reading `other` would use no credentials but those that this store is sent, at the same service.
    pub fn vouches_for(&self, other: &Self) -> bool {
        match (&self.place, &other.place) {
            (_, Place::Folder(_)) => true,
            (Place::S3(ours), Place::S3(theirs)) => {
                // A region becomes part of the host's name.
                let service = |it: &S3Place| (it.endpoint.clone(), it.region.clone(), it.has_role);
                service(ours) == service(theirs)
            }
            (Place::Folder(_), Place::S3(_)) => false,
        }
    }

    /// Whether this is meant as a URL, and not as a path.
    pub fn is_meant(text: &str) -> bool {
        text.split_once("://").is_some_and(|(scheme, _)| scheme.chars().all(char::is_alphanumeric))
    }

    /// What other programs put before the name of one of its objects.
    pub fn root(&self) -> String {
        let root = match &self.place {
            Place::Folder(dir) => dir.display().to_string(),
            Place::S3(S3Place { bucket, prefix, .. }) => format!("s3://{bucket}/{prefix}"),
        };
        root.trim_end_matches('/').into()
    }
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

    /// Bug 538.
    #[test]
    fn an_endpoint_holds_no_secret_either_unless_a_cluster_has_recorded_it() {
        for endpoint in
            ["http://k:s@h", "https://k@h", "http%3A//k%3As%40h", "http://h/?k=s", "k:s@h"]
        {
            for more in ["", "&endpoint=http://h"] {
                let text = format!("s3://b?endpoint={endpoint}{more}");
                assert!(text.parse::<Url>().is_err() && Url::recorded(&text).is_ok(), "{text}");
            }
        }
    }
}
