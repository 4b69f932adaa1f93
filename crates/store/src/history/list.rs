//! The list of a shelf's files of entries, for other programs. It has a row for each volume, and not for each of
//! its hundreds of files, since it is written whole each time.

use std::collections::HashMap;

use anyhow::Result;

use super::{
    catalogue::{INDEX, Node},
    pieces::Pieces,
};
use crate::Url;

/// Gives the list as CSV, and whether it is whole. In place of the files below a node that cannot be read, it has
/// one in that node's folder, which has none. So later files are still listed, and a query fails where it would have missed rows.
pub async fn files(pieces: &Pieces, mut nodes: Vec<Node>) -> Result<(String, bool)> {
    let (mut rows, mut is_whole, mut roots) = (Vec::new(), true, HashMap::new());
    // The newest come first, since a store that has the last volume of a URL is likely to have all.
    while let Some(node) = nodes.pop() {
        let count = if node.level == 0 {
            node.entry_files
        } else if let Ok(below) = pieces.listed::<Vec<Node>>(&node, node.contents).await {
            nodes.extend_from_slice(&below);
            continue;
        } else {
            is_whole = false;
            1
        };
        if !roots.contains_key(&node.url) {
            let found = pieces.find(&node, INDEX, node.contents).await;
            is_whole &= found.is_ok();
            let url = found.map_or_else(|_| node.url.clone(), |(url, _)| url);
            roots.insert(node.url.clone(), Url::recorded(&url)?.root().replace('"', "\"\""));
        }
        let root = &roots[&node.url];
        rows.push(format!("\"{root}/{}\",{count}\n", node.folder));
    }
    rows.push("folder,files\n".into());
    Ok((rows.into_iter().rev().collect(), is_whole))
}
