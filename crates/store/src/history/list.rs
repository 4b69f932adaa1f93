//! The list of a shelf's files of entries, for other programs.

use std::{collections::HashMap, fmt::Write};

use anyhow::Result;

use super::{
    catalogue::{INDEX, Node, Table},
    pieces::Pieces,
};
use crate::Url;

/// Gives the list as CSV, and whether it is whole. In place of the files below a node that cannot be read, it has
/// that node's index. So later files are still listed, and a query fails where it would have missed rows.
pub async fn files(pieces: &Pieces, mut nodes: Vec<Node>) -> Result<(String, bool)> {
    let (mut rows, mut is_whole, mut roots) = (Vec::new(), true, HashMap::new());
    // The newest come first, since a store that has the last volume of a URL is likely to have all.
    while let Some(node) = nodes.pop() {
        let names = if node.level == 0 {
            Vec::from_iter((0..node.entry_files).map(|it| Table::Entries.file(it)))
        } else if let Ok(below) = pieces.listed::<Vec<Node>>(&node, node.contents).await {
            nodes.extend_from_slice(&below);
            continue;
        } else {
            is_whole = false;
            vec![INDEX.into()]
        };
        if !roots.contains_key(&node.url) {
            let found = pieces.find(&node, INDEX, node.contents).await;
            is_whole &= found.is_ok();
            let url = found.map_or_else(|_| node.url.clone(), |(url, _)| url);
            roots.insert(node.url.clone(), url.parse::<Url>()?.root().replace('"', "\"\""));
        }
        let root = &roots[&node.url];
        rows.extend(names.iter().rev().map(|name| format!("{root}/{}{name}", node.folder)));
    }
    let mut list = String::from("file\n");
    rows.iter().rev().try_for_each(|row| writeln!(list, "\"{row}\""))?;
    Ok((list, is_whole))
}
