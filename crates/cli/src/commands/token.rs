//! `tollgate token`: create, list, revoke, log.
//!
//! A token is made here and only its hash is sent, so it exists nowhere but in this output.

mod limits;
mod log;

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tollgate_client::{Client, Effect, Error};
use tollgate_ledger::{Grant, Scope, TokenHash, TokenId, TokenLimits};
use tollgate_wire::{Reply, Request, Token};

use crate::{
    exit::Exit,
    output::{Format, RED, printable, steers_terminal},
};

pub type Args = super::Group<Command>;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a token, and print it this once
    Create {
        /// What to call it, such as the service that will hold it
        name: String,
        /// What it may do: any of read, transfer, issue, redeem, force, freeze, audit and admin. issue
        /// includes redeem, admin includes freeze and audit, and those three include read
        #[arg(long, required = true, value_delimiter = ',', alias = "scope")]
        scopes: Vec<Scope>,
        #[command(flatten)]
        limits: limits::Args,
    },
    /// List every token's ID, name, scopes and limits
    List,
    /// Show which token has made each administrative change
    Log,
    /// Take a token's rights away, at once and for good
    Revoke {
        /// Its name or ID
        name: String,
    },
}

pub async fn run(Args { command, format, remote }: Args) -> Result<Exit> {
    if let Command::Create { name, scopes, limits } = &command {
        check_name(name)?;
        limits.resolve(scopes)?;
    }
    let client = remote.connect().await?;
    let root = client.cluster().root_token().context(
        "this cluster is open, and has no tokens; `tollgate init` and `tollgate dev --secure` make \
         ones that have",
    )?;
    let root = Grant { token: root, name: "root".into(), scopes: Scope::ROOT.into() };
    match command {
        Command::Create { name, scopes, limits } => {
            let limits = limits.resolve(&scopes)?;
            create(&client, root, name, scopes, limits, format).await?;
        }
        Command::Log => log::run(&client, format).await?,
        Command::List => {
            let grants = with_root(root, client.grants().await?);
            let mut limits = client.token_limits().await?;
            for grant in grants {
                let limits = limits.remove(&grant.token).unwrap_or_default();
                format.print(&to_json(&grant, &limits), describe(&grant, &limits))?;
            }
        }
        Command::Revoke { name } => {
            ensure!(
                remote.cluster.is_none()
                    || client.fetch_cluster().await?.root_token() == Some(root.token),
                "root_token_hash in the cluster file is not the cluster's; undo that edit"
            );
            revoke(&client, root, &name, remote.token.as_ref(), format).await?;
        }
    }
    Ok(Exit::Done)
}

/// This is no value parser, since the parser's error would print the name.
fn check_name(name: &str) -> Result<()> {
    let is_visible =
        |it: char| !it.is_whitespace() && (it.is_ascii() || it.escape_debug().len() == 1);
    ensure!(
        name.contains(is_visible) && !name.contains(steers_terminal),
        "a token's name needs a visible character, and may have no control or direction codes"
    );
    Ok(())
}

async fn create(
    client: &Client,
    root: Grant,
    name: String,
    mut scopes: Vec<Scope>,
    limits: TokenLimits,
    format: Format,
) -> Result<()> {
    let grants = with_root(root, client.grants().await?);
    ensure!(
        !grants.iter().any(|grant| grant.name == name && !grant.scopes.is_empty()),
        "there is a token called {name} already; revoke it, or choose another name"
    );
    scopes.sort_unstable();
    scopes.dedup();
    let token = Token::from_entropy(rand::random());
    let grant = Grant { token: token.hash(), name, scopes };
    let granted = if limits == TokenLimits::default() {
        client.grant(grant.clone()).await
    } else {
        client.grant_within(grant.clone(), limits.clone()).await
    };
    granted.context("no token was given out; if its name is listed, revoke it and start again")?;
    let mut json = to_json(&grant, &limits);
    json["token"] = token.expose().into();
    format.print(&json, token.expose()).context("the token was made and is lost; revoke it")
}

async fn revoke(
    client: &Client,
    root: Grant,
    which: &str,
    own: Option<&Token>,
    format: Format,
) -> Result<()> {
    let is_meant = |grant: &Grant| grant.name == which || id(&grant.token) == which;
    // A thief can give its token another name on each shard, so any shard's name for it counts.
    let (listed, failure) = grants_anywhere(client).await?;
    let mut grants = with_root(root, listed.into_iter().filter(is_meant).collect());
    grants.retain(is_meant);
    let check_lists = || {
        let Some(error) = failure.clone() else { return Ok(()) };
        let advice =
            "a shard did not list its tokens, and may have one of that name; run this again";
        Err(Error { effect: Effect::Unknown, ..error }).context(advice)
    };
    if grants.is_empty() {
        check_lists()?;
    }
    // The error does not repeat the word, since a leaked token is easily given in place of its name.
    ensure!(!grants.is_empty(), "no token has that name or ID; `tollgate token list` shows them");
    ensure!(
        grants.iter().all(|grant| Some(grant.token) != own.map(Token::hash)),
        "a token cannot revoke itself, lest none be left; use another that has the admin scope"
    );
    grants.iter_mut().for_each(|grant| grant.scopes.clear());
    client.grant_all(&grants).await.context("it may still work on some shards; run this again")?;
    let none = TokenLimits::default();
    for grant in &grants {
        format.report(&to_json(grant, &none), describe(grant, &none));
    }
    check_lists()
}

/// The grants of whichever shards answer, since one that is down must not prevent a revocation
/// elsewhere, and the error of a shard that does not.
async fn grants_anywhere(client: &Client) -> Result<(Vec<Grant>, Option<Error>)> {
    let mut replies = client.ask_all(Request::Grants).await;
    if replies.iter().all(Result::is_err) {
        replies.swap_remove(0)?;
    }
    let failure = replies.iter().find_map(|reply| reply.as_ref().err()).cloned();
    let grants = replies.into_iter().flat_map(|reply| match reply {
        Ok(Reply::Grants(grants)) => grants,
        _ => Vec::new(),
    });
    Ok((grants.collect(), failure))
}

/// Each token once, by name. The books know the root token only once its rights have changed.
/// It keeps its name, or whoever has stolen it could have another token revoked in its place.
fn with_root(root: Grant, mut grants: Vec<Grant>) -> Vec<Grant> {
    for grant in grants.iter_mut().filter(|grant| grant.token == root.token) {
        grant.name.clone_from(&root.name);
    }
    let all = [root].into_iter().chain(grants).map(|grant| (grant.token, grant));
    let mut grants: Vec<_> = all.collect::<BTreeMap<_, _>>().into_values().collect();
    grants.sort_by(|a, b| a.name.cmp(&b.name));
    grants
}

fn id(token: &TokenHash) -> String {
    TokenId::of(token).to_string()
}

fn to_json(Grant { token, name, scopes }: &Grant, limits: &TokenLimits) -> Value {
    let mut json =
        json!({"id": id(token), "name": name, "scopes": scopes, "revoked": scopes.is_empty()});
    limits::add_to_json(limits, &mut json);
    json
}

fn describe(Grant { token, name, scopes }: &Grant, limits: &TokenLimits) -> String {
    let rights = match scopes.as_slice() {
        [] => format!("{RED}revoked{RED:#}"),
        scopes => scopes.iter().map(|scope| scope.name()).collect::<Vec<_>>().join(","),
    };
    format!("{}  {:20}  {rights}{}", id(token), printable(name), limits::describe(limits))
}
