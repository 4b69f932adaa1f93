//! `tollgate drill`.

use anyhow::{Result, bail};
use tollgate_verify::drill;

use crate::{exit::Exit, settings::Overrides, signals};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    drill: drill::Args,
    #[command(flatten)]
    settings: Overrides,
}

pub async fn run(args: Args) -> Result<Exit> {
    // Dropping a drill ends its processes and deletes its temporary folder.
    tokio::select! {
        () = signals::stop()? => bail!("the drill was interrupted"),
        passed = drill::run(&args.drill, |own| args.settings.apply(own)) => passed.map(Exit::unless),
    }
}
