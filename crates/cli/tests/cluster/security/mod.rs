//! Each attempt that docs/security.md says is refused, made on a running cluster.
//!
//! Beside each refusal stands the nearest attempt that succeeds, so that none passes by accident.

mod certificates;
mod cluster_file;
mod exposure;
mod floods;
mod tokens;

use std::sync::Arc;

use rustls::ClientConfig;
use tollgate_wire::{Token, tls::SecretsDir};

use crate::harness::{Dev, Raw};

async fn secure(shards: u16, replicas: u8) -> Dev {
    Dev::start_with(shards, replicas, |config| config.secure = true).await
}

fn secrets(dev: &Dev) -> SecretsDir {
    SecretsDir::new(dev.folder().secrets())
}

fn tls(dev: &Dev) -> Option<Arc<ClientConfig>> {
    Some(secrets(dev).client().unwrap())
}

/// Makes a request over HTTPS, and gives its status and the connection.
async fn https(dev: &Dev, token: Option<&Token>, line: &str, body: &str) -> (u16, Raw) {
    let header = token.map(|token| format!("Authorization: Bearer {}", token.expose()));
    let mut raw = Raw::to_gateway(dev.cluster(), tls(dev)).await.unwrap();
    (raw.http(line, header.as_deref().as_slice(), body).await.unwrap(), raw)
}

/// A new token, made as an operator would make it.
async fn create_token(dev: &Dev, name: &str, scopes: &str) -> Token {
    let created = dev.run(&format!("token create {name} --scopes {scopes}")).await;
    created.says(0, "tg_").stdout.as_str().into()
}
