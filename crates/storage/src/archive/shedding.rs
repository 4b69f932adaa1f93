//! Deleting the tables that a retention has forgotten.
//!
//! A long retention forgets hours at a time, which are thousands of tables. To free them flat out would hold up every
//! log on the disk, so they go no faster than [their blocks can be given back](crate::disposal).

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use super::disk::classify;
use crate::{disposal::remove_file_in_turn, error::Result};

/// If more tables than this are missing, the folder is listed instead, since a copy may skip very many.
const MISSED_MAX: u64 = 1 << 10;

/// How far a folder of numbered tables has been emptied since its archive was opened.
pub(super) struct Shedding {
    folder: PathBuf,
    deleted_below: Option<u64>,
    /// The tables below this number may go.
    end: u64,
}

impl Shedding {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, deleted_below: None, end: 0 }
    }

    /// Whether [`Self::step`] has left any for later.
    pub fn is_behind(&self) -> bool {
        self.deleted_below.unwrap_or(0) < self.end
    }

    /// Deletes some or all of the tables below `end`, or below an earlier call's.
    pub fn step(&mut self, end: u64) -> Result<()> {
        self.end = self.end.max(end);
        if self.is_behind() {
            self.deleted_below = Some(self.delete()?);
        }
        Ok(())
    }

    /// Gives the number below which none is left.
    fn delete(&self) -> Result<u64> {
        if let Some(start) = self.deleted_below
            && let Some(reached) = self.delete_each(start..self.end, MISSED_MAX)?
        {
            return Ok(reached);
        }
        let mut numbers = numbers_in(&self.folder).map_err(classify)?;
        numbers.retain(|&number| number < self.end);
        numbers.sort_unstable();
        Ok(self.delete_each(numbers, u64::MAX)?.unwrap_or(self.end))
    }

    /// Gives the first that it has left, or else the end. Gives none if more than `missed_max` were missing.
    fn delete_each(
        &self,
        numbers: impl IntoIterator<Item = u64>,
        missed_max: u64,
    ) -> io::Result<Option<u64>> {
        let mut missed = 0;
        for number in numbers {
            match remove_file_in_turn(&self.folder.join(number.to_string())) {
                Ok(true) => {}
                Ok(false) => return Ok(Some(number)),
                Err(error) if error.kind() == ErrorKind::NotFound => missed += 1,
                Err(error) => return Err(error),
            }
            if missed > missed_max {
                return Ok(None);
            }
        }
        Ok(Some(self.end))
    }
}

fn numbers_in(folder: &Path) -> io::Result<Vec<u64>> {
    let number = |entry: fs::DirEntry| entry.file_name().to_str()?.parse().ok();
    fs::read_dir(folder)?.filter_map(|entry| entry.map(number).transpose()).collect()
}
