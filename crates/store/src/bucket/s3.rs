//! A store that is a prefix in a bucket of S3.

use std::{ffi::OsString, ops::Range};

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{
    Error, ObjectStore, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Setting},
    path::Path,
};

use super::{
    http::{CALL, Connector},
    url::S3Place,
    worker::{Backend, Call},
};

/// Each of these sets is a whole source of credentials. With none, `object_store` would ask the machine's metadata
/// address, which may be anybody's.
const CREDENTIALS: [&[Setting]; 5] = [
    &[Setting::AccessKeyId, Setting::SecretAccessKey],
    &[Setting::WebIdentityTokenFile, Setting::RoleArn],
    &[Setting::ContainerCredentialsRelativeUri],
    &[Setting::ContainerCredentialsFullUri, Setting::ContainerAuthorizationTokenFile],
    &[Setting::MetadataEndpoint],
];

pub struct S3 {
    store: AmazonS3,
    prefix: Path,
}

impl S3 {
    /// Takes its credentials from these variables of the environment. It makes no request.
    pub(super) fn new(
        place: &S3Place,
        variables: impl Iterator<Item = (OsString, OsString)>,
    ) -> Result<Self> {
        let setting = |(name, value): (OsString, OsString)| {
            let name = name.to_str().filter(|it| it.starts_with("AWS_"))?.to_ascii_lowercase();
            Some((name.parse().ok()?, value.into_string().ok().filter(|it| !it.is_empty())?))
        };
        let own = [(Setting::S3Endpoint, &place.endpoint), (Setting::Region, &place.region)];
        let own = own.into_iter().filter_map(|(name, value)| Some((name, value.clone()?)));
        let builder = (variables.filter_map(setting).chain(own))
            .fold(AmazonS3Builder::new(), |it, (name, value)| it.with_config(name, value));
        let is_set = |name| builder.get_config_value(name).is_some();
        ensure!(
            place.has_role || CREDENTIALS.iter().any(|all| all.iter().all(is_set)),
            "no credentials for the store: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or \
             add ?credentials=instance to its URL"
        );
        let endpoint = [Setting::S3Endpoint, Setting::Endpoint]
            .iter()
            .find_map(|it| builder.get_config_value(it));
        let builder = builder
            .with_bucket_name(&place.bucket)
            .with_retry(RetryConfig { max_retries: 2, ..RetryConfig::default() })
            .with_allow_http(endpoint.is_some_and(|it| it.starts_with("http://")))
            .with_http_connector(Connector);
        Ok(Self { store: builder.build()?, prefix: place.prefix.clone() })
    }

    fn path(&self, name: &str) -> Result<Path> {
        Ok(Path::parse(format!("{}/{name}", self.prefix).trim_matches('/'))?)
    }
}

#[async_trait::async_trait]
impl Backend for S3 {
    fn slots(&self) -> usize {
        128
    }

    async fn put(&self, name: &str, bytes: Bytes, call: Call) -> Result<()> {
        let path = self.path(name)?;
        CALL.scope(call, self.store.put(&path, bytes.into())).await.map(drop).map_err(describe)
    }

    async fn get(
        &self,
        name: &str,
        range: Option<Range<u64>>,
        call: Call,
    ) -> Result<Option<Bytes>> {
        let path = self.path(name)?;
        let get = async {
            let Some(range) = range else { return self.store.get(&path).await?.bytes().await };
            match self.store.get_range(&path, range.clone()).await {
                // S3 refuses a range that begins beyond the end.
                Err(Error::Generic { .. }) if self.store.head(&path).await?.size <= range.start => {
                    Ok(Bytes::new())
                }
                result => result,
            }
        };
        unless_missing(CALL.scope(call, get).await)
    }

    async fn has(&self, name: &str, call: Call) -> Result<bool> {
        match CALL.scope(call.clone(), self.store.head(&self.path(name)?)).await {
            // The answer to that has no body, so only another says why it is refused.
            Err(error) if is_refusal(&error) => {
                Ok(self.get(name, Some(0..1), call).await?.is_some())
            }
            result => Ok(unless_missing(result)?.is_some()),
        }
    }

    async fn list(&self, folder: &str, after: Option<&str>, call: Call) -> Result<Vec<String>> {
        let folder = self.path(folder)?;
        let list = async {
            if let Some(after) = after {
                let objects =
                    self.store.list_with_offset(Some(&folder), &folder.clone().join(after));
                return objects.map_ok(|it| it.location).try_collect::<Vec<_>>().await;
            }
            let found = self.store.list_with_delimiter(Some(&folder)).await?;
            let objects = found.objects.into_iter().map(|it| it.location);
            Ok(found.common_prefixes.into_iter().chain(objects).collect())
        };
        let paths = CALL.scope(call, list).await.map_err(describe)?;
        Ok(paths.iter().filter_map(|it| it.filename().map(String::from)).collect())
    }
}

fn unless_missing<T>(result: Result<T, Error>) -> Result<Option<T>> {
    match result {
        Err(Error::NotFound { .. }) => Ok(None),
        result => result.map(Some).map_err(describe),
    }
}

fn is_refusal(error: &Error) -> bool {
    matches!(error, Error::PermissionDenied { .. } | Error::Unauthenticated { .. })
}

/// Its causes repeat each other, and a server's answer may be long and have any characters.
fn describe(error: Error) -> anyhow::Error {
    const CHARS_MAX: usize = 300;
    let is_refusal = is_refusal(&error);
    let cause = anyhow::Error::from(error).root_cause().to_string();
    if is_refusal || cause.contains("403 Forbidden") {
        return anyhow!(describe_refusal(&cause));
    }
    let printable = cause.chars().map(|it| if it.is_control() { ' ' } else { it });
    anyhow!(String::from_iter(printable.take(CHARS_MAX)))
}

/// It gives only the answer's code, since the rest may quote the credentials.
fn describe_refusal(answer: &str) -> String {
    let code = answer.split_once("<Code>").and_then(|it| it.1.split_once("</Code>")).map(|it| it.0);
    let is_word = |it: &&str| it.len() <= 64 && it.chars().all(|it| it.is_ascii_alphanumeric());
    let Some(code) = code.filter(is_word) else {
        return "it refuses the request, and does not say why".into();
    };
    let why = match code {
        "InvalidAccessKeyId" | "SignatureDoesNotMatch" | "InvalidToken" | "ExpiredToken" => {
            "it refuses the credentials"
        }
        "AccessDenied" => "it does not permit this with these credentials",
        "RequestTimeTooSkewed" => "this machine's clock differs too much from the store's",
        "InvalidObjectState" => "the object is archived",
        _ => "it refuses the request",
    };
    format!("{why} ({code})")
}
