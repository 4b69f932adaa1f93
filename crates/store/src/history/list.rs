//! The list of a shelf's files of entries, for other programs. It has a row for each volume, and not for each of
//! its hundreds of files, since it is written whole each time.

use std::collections::HashMap;

use anyhow::Result;

use super::{
    catalogue::{INDEX, Node},
    pieces::{self, Pieces, Unfound},
};
use crate::Url;

/// Of the volumes that were written to one URL, it looks for so many at most.
const PROBES_MAX: usize = 4;

#[derive(Default)]
pub struct List {
    pub csv: String,
    /// Whether it must be made again later, because the attached store lacks some of its files.
    pub may_change: bool,
    /// Why a store that may have some of them cannot be read.
    pub error: Option<String>,
}

impl List {
    fn note(&mut self, error: &anyhow::Error) {
        if !error.downcast_ref::<Unfound>().is_some_and(|it| it.is_lost) {
            self.error.get_or_insert_with(|| format!("{error:#}"));
        }
        self.may_change = true;
    }
}

/// Makes the list for the store at `attached`, which it names for all files that that one has.
///
/// In place of the files below a node that cannot be read, it has one in that node's folder, which has none. So later
/// files are still listed, and a query fails where it would have missed rows.
pub async fn files(pieces: &Pieces, attached: &str, mut nodes: Vec<Node>) -> Result<List> {
    let (mut rows, mut list, mut places) = (Vec::new(), List::default(), HashMap::new());
    // The newest come first, since a store that has one volume of a URL is likely to have all earlier ones.
    while let Some(node) = nodes.pop() {
        let count = match node.level {
            0 => node.entry_files,
            _ => match pieces.listed::<Vec<Node>>(&node, node.contents).await {
                Ok(below) => {
                    nodes.extend_from_slice(&below);
                    continue;
                }
                Err(error) => {
                    list.note(&error);
                    1
                }
            },
        };
        let (url, probes) = places.entry(node.url.clone()).or_insert((node.url.clone(), 0));
        if url != attached && *probes < PROBES_MAX {
            match locate(pieces, attached, &node).await {
                Ok(found) => *url = found,
                Err(error) => list.note(&error),
            }
            // A copy that was made while the cluster ran lacks the last few. A store that hangs costs only one wait.
            *probes += if list.error.is_some() { PROBES_MAX } else { 1 };
        }
        list.may_change |= url != attached;
        let root = Url::recorded(url)?.root().replace('"', "\"\"");
        rows.push(format!("\"{root}/{}\",{count}\n", node.folder));
    }
    rows.push("folder,files\n".into());
    Ok(List { csv: rows.into_iter().rev().collect(), ..list })
}

/// The URL of a store that has `node`, which is the `attached` one if that has it.
async fn locate(pieces: &Pieces, attached: &str, node: &Node) -> Result<String> {
    let name = format!("{}{INDEX}", node.folder);
    match pieces::fetch(attached, &name, node.contents).await {
        Ok(_) => Ok(attached.into()),
        Err(_) => pieces.find(&node.url, &name, node.contents).await.map(|(url, _)| url),
    }
}
