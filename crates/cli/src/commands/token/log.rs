//! `tollgate token log`: the administrative acts that the shards remember.

use anyhow::Result;
use serde::Serialize;
use tollgate_client::Client;
use tollgate_ledger::{AdminAct, ShardId, TokenNames};

use crate::output::{Format, printable, time};

/// One command's records on several shards are shown as one, if they are this close in time.
const SAME_COMMAND_MS: u64 = 10_000;
/// How many earlier lines are looked at for that.
const LINES_SEARCHED: usize = 100;

#[derive(Serialize)]
struct Line<'a> {
    at_ms: u64,
    by: String,
    by_id: String,
    act: &'a str,
    shards: &'a [ShardId],
}

pub async fn run(client: &Client, format: Format) -> Result<()> {
    let names =
        TokenNames::from_iter(&client.grants().await?).with_root(client.cluster().root_token());
    let acts = merge(client.admin_acts().await?);
    // The client may only just have learnt of a doubling.
    let shard_count = usize::from(client.current().shard_count());
    for (AdminAct { at_ms, by, what }, mut shards) in acts {
        shards.sort_unstable();
        let place = match shards[..] {
            _ if shards.len() == shard_count => "every shard".to_owned(),
            [shard] => format!("shard {shard}"),
            _ => format!("shards {shards:?}"),
        };
        let name = names.of(by).unwrap_or_default();
        let text = format!(
            "{}  {by}  {:20}  {} ({place})",
            time(Some(at_ms)),
            printable(&name),
            printable(&what)
        );
        format.print(
            &Line { at_ms, by: name, by_id: by.to_string(), act: &what, shards: &shards },
            text,
        )?;
    }
    Ok(())
}

fn merge(acts: Vec<(ShardId, AdminAct)>) -> Vec<(AdminAct, Vec<ShardId>)> {
    let mut lines = Vec::<(AdminAct, Vec<ShardId>)>::new();
    for (shard, act) in acts {
        let recent = lines.len().saturating_sub(LINES_SEARCHED);
        let same = lines[recent..].iter_mut().find(|(first, shards)| {
            (first.by, &first.what) == (act.by, &act.what)
                && act.at_ms - first.at_ms <= SAME_COMMAND_MS
                && !shards.contains(&shard)
        });
        match same {
            Some((_, shards)) => shards.push(shard),
            None => lines.push((act, vec![shard])),
        }
    }
    lines
}
