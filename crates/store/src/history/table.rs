//! A table's rows as Parquet.
//!
//! The last column of every table, `record`, has all that Tollgate reads back: the key, a balance and the encoded
//! event. The other columns say the same for other programs.

use std::{fmt::Display, io::Write, sync::Arc};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parquet::{
    basic::{Compression, Encoding},
    column::reader::ColumnReaderImpl,
    data_type::{ByteArray, ByteArrayType, DataType, FixedLenByteArrayType, Int64Type},
    file::{
        metadata::ColumnChunkMetaData,
        properties::{EnabledStatistics, WriterProperties},
        serialized_reader::SerializedPageReader,
        writer::{SerializedFileWriter, SerializedRowGroupWriter},
    },
    schema::{parser::parse_message_type, types::SchemaDescriptor},
};
use tollgate_ledger::{Asset, Event, Fact, Signed, Step, Transfer, WalletId};
use tollgate_storage::let_others_run;

use super::catalogue::{Bounds, Extent, Key, Part, Table};

/// A reader fetches one row group to find a row.
const GROUP_ROWS: usize = 2_048;
const FILE_GROUPS: usize = 64;
/// A file is filled in memory, and ends with the group that takes it past this.
const FILE_BYTES: usize = 12 << 20;
const RECORD: &str = "required binary record;";
/// In the order of [`write_entries`].
const ENTRY_COLUMNS: &str = "
    required int64 wallet (integer(64, false));
    required int64 event (integer(64, false));
    required int64 time (timestamp(millis, true));
    required fixed_len_byte_array(16) change (decimal(38, 0));
    required fixed_len_byte_array(16) balance (decimal(38, 0));
    required binary step (string);
    optional binary id (string);
    optional binary kind (string);
    optional int64 payer (integer(64, false));
    optional int64 payee (integer(64, false));
    optional int64 amount (integer(64, false));
    optional binary asset (string);
    optional binary reason (string);
    optional binary refund_of (string);
    optional binary reference (string);";

/// Makes a record. Only an entry has a balance, and a topic's key has no event.
pub fn record(key: Key, Signed(balance): Signed, event: &[u8], into: &mut Vec<u8>) {
    into.clear();
    tollgate_ledger::encode(&(key, balance), into);
    into.extend_from_slice(event);
}

/// Gives a record's key and balance, and then its event.
fn take_head(record: &[u8]) -> postcard::Result<((Key, i128), &[u8])> {
    postcard::take_from_bytes(record)
}

fn decode(event: &[u8]) -> Result<Event> {
    Event::decode(event).context("cannot decode an event; run the release that wrote it")
}

/// A record that has been taken apart.
pub struct Row {
    pub key: Key,
    pub balance: Signed,
    event: Bytes,
}

impl Row {
    fn parse(record: Bytes) -> Result<Self> {
        let ((key, balance), event) = take_head(&record)?;
        Ok(Self { key, balance: Signed(balance), event: record.slice_ref(event) })
    }

    pub fn event(&self) -> Result<Event> {
        decode(&self.event)
    }

    pub fn bytes(&self) -> usize {
        // The record's key and balance, and what `Bytes` and the allocator add.
        size_of::<Self>() + self.event.len() + 64
    }
}

/// Of the group whose column of records is `chunk`, the rows whose keys begin with `wanted`.
pub fn read_group(chunk: Bytes, rows: usize, wanted: u64) -> Result<Vec<Row>> {
    let schema = parse_message_type(&format!("message m {{ {RECORD} }}"))?;
    let column = SchemaDescriptor::new(schema.into()).column(0);
    let place = ColumnChunkMetaData::builder(column.clone())
        .set_compression(Compression::SNAPPY)
        .set_total_compressed_size(chunk.len() as i64)
        .build()?;
    let pages = SerializedPageReader::new(Arc::new(chunk), &place, rows, None)?;
    let mut records = Vec::with_capacity(rows);
    let mut reader = ColumnReaderImpl::<ByteArrayType>::new(column, Box::new(pages));
    reader.read_records(rows, None, None, &mut records)?;
    ensure!(records.len() == rows, "a row group is short");
    let mut kept = Vec::new();
    for record in &records {
        if postcard::from_bytes::<u64>(record.data())? == wanted {
            // A slice would keep the whole page in memory.
            kept.push(Row::parse(Bytes::copy_from_slice(record.data()))?);
        }
    }
    kept.shrink_to_fit();
    Ok(kept)
}

/// Fills one file of a table, with records in the order of their keys.
pub struct FileWriter {
    table: Table,
    file: SerializedFileWriter<Vec<u8>>,
    /// Where each group's records are. Their hashes are filled in at the end.
    groups: Vec<Part>,
    records: Vec<u8>,
    ends: Vec<usize>,
    times: Bounds,
}

impl FileWriter {
    pub fn new(table: Table) -> Result<Self> {
        let columns = if table == Table::Entries { ENTRY_COLUMNS } else { "" };
        let schema = parse_message_type(&format!("message m {{ {columns} {RECORD} }}"))?;
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_statistics_enabled(EnabledStatistics::None)
            .set_offset_index_disabled(true)
            .set_dictionary_enabled(false);
        for name in ["step", "kind", "asset", "reason"] {
            properties = properties.set_column_dictionary_enabled(name.into(), true);
        }
        for name in ["wallet", "event", "time", "payer", "payee", "amount"] {
            properties = properties
                .set_column_encoding(name.into(), Encoding::DELTA_BINARY_PACKED)
                .set_column_compression(name.into(), Compression::UNCOMPRESSED);
        }
        // Only by these can a query skip row groups.
        for name in ["wallet", "time"] {
            properties =
                properties.set_column_statistics_enabled(name.into(), EnabledStatistics::Chunk);
        }
        let bytes = Vec::with_capacity(FILE_BYTES + FILE_BYTES / 4);
        let file = SerializedFileWriter::new(bytes, schema.into(), properties.build().into())?;
        let (groups, records, ends, times) = Default::default();
        Ok(Self { table, file, groups, records, ends, times })
    }

    /// Adds a record, with its time if the table is that of events. Says whether the file is full.
    pub fn push(&mut self, record: &[u8], at_ms: Option<u64>) -> Result<bool> {
        self.records.extend_from_slice(record);
        self.ends.push(self.records.len());
        at_ms.inspect(|&it| self.times.add(it));
        if self.ends.len() == GROUP_ROWS {
            self.end_group()?;
        }
        Ok(self.groups.len() == FILE_GROUPS || self.file.bytes_written() >= FILE_BYTES)
    }

    /// Gives the file and its row groups.
    pub fn finish(mut self) -> Result<(Bytes, Vec<Part>)> {
        self.end_group()?;
        let file = self.file.into_inner()?;
        for Part { extent, .. } in &mut self.groups {
            let chunk = &file[extent.offset as usize..][..extent.length as usize];
            *extent = Extent::of(extent.offset, chunk);
        }
        Ok((file.into(), self.groups))
    }

    fn end_group(&mut self) -> Result<()> {
        let room = Vec::with_capacity(self.records.capacity());
        let (all, mut start) = (Bytes::from(std::mem::replace(&mut self.records, room)), 0);
        let next = |end| all.slice(std::mem::replace(&mut start, end)..end);
        let records = Vec::from_iter(self.ends.drain(..).map(next));
        let Some(first) = records.first().cloned() else { return Ok(()) };
        let (mut group, rows) = (self.file.next_row_group()?, records.len() as u32);
        if self.table == Table::Entries {
            write_entries(&mut group, &records)?;
        }
        column::<ByteArrayType>(&mut group, records.into_iter().map(|it| Some(it.into())))?;
        let (offset, length) = group.close()?.columns().last().context("no column")?.byte_range();
        let (extent, times) =
            (Extent { offset, length, hash: [0; 16] }, std::mem::take(&mut self.times));
        self.groups.push(Part { first: Row::parse(first)?.key, rows, times, extent });
        Ok(())
    }
}

type Group<'a, W> = SerializedRowGroupWriter<'a, W>;

struct Entry {
    wallet: WalletId,
    number: u64,
    balance: i128,
    event: Event,
}

fn write_entries(group: &mut Group<impl Write + Send>, records: &[Bytes]) -> Result<()> {
    let entry = |record: &Bytes| {
        let (((wallet, number), balance), event) = take_head(record)?;
        let wallet = WalletId::new(wallet).context("no wallet")?;
        anyhow::Ok(Entry { wallet, number, balance, event: decode(event)? })
    };
    let mut entries = Vec::with_capacity(records.len());
    for some in records.chunks(GROUP_ROWS / 4) {
        some.iter().try_for_each(|it| entry(it).map(|it| entries.push(it)))?;
        let_others_run();
    }
    let (events, rows) = (entries.iter().map(|it| &it.event), entries.iter());
    let steps = events.clone().map(transfer_step);
    let transfers = steps.clone().map(|it| it.map(|(transfer, _)| transfer));

    numbers(group, rows.clone().map(|it| Some(it.wallet.get())))?;
    numbers(group, rows.clone().map(|it| Some(it.number)))?;
    numbers(group, events.clone().map(|it| Some(it.at_ms)))?;
    amounts(group, rows.clone().map(|it| it.event.change_of(it.wallet)))?;
    amounts(group, rows.map(|it| it.balance))?;
    names(group, events.map(Event::step_name))?;
    texts(group, transfers.clone().map(|it| Some(it?.part_id())))?;
    names(group, transfers.clone().map(|it| Some(it?.kind.row_name())))?;
    numbers(group, transfers.clone().map(|it| Some(it?.payer()?.get())))?;
    numbers(group, transfers.clone().map(|it| Some(it?.payee()?.get())))?;
    numbers(group, transfers.clone().map(|it| Some(it?.amount.0)))?;
    assets(group, transfers.clone().map(|it| Some(it?.asset())))?;
    names(group, steps.map(|it| it?.1.reason_name()))?;
    texts(group, transfers.clone().map(|it| it?.refund_of()))?;
    texts(group, transfers.map(|it| Some(it?.reference()?.as_str())))
}

fn transfer_step(event: &Event) -> Option<(&Transfer, &Step)> {
    if let Fact::Transfer { transfer, step, .. } = &event.fact {
        Some((transfer, step))
    } else {
        None
    }
}

fn numbers(
    group: &mut Group<impl Write + Send>,
    values: impl Iterator<Item = Option<u64>>,
) -> Result<()> {
    column::<Int64Type>(group, values.map(|it| it.map(u64::cast_signed)))
}

fn amounts(group: &mut Group<impl Write + Send>, values: impl Iterator<Item = i128>) -> Result<()> {
    let all = Bytes::from_iter(values.flat_map(i128::to_be_bytes));
    let amount = |bytes| Some(ByteArray::from(all.slice_ref(bytes)).into());
    column::<FixedLenByteArrayType>(group, all.chunks(size_of::<i128>()).map(amount))
}

fn names(
    group: &mut Group<impl Write + Send>,
    values: impl Iterator<Item = Option<&'static str>>,
) -> Result<()> {
    column::<ByteArrayType>(group, values.map(|it| Some(Bytes::from(it?).into())))
}

/// Most rows have the asset of the row before, so that is spelled only once.
fn assets(
    group: &mut Group<impl Write + Send>,
    values: impl Iterator<Item = Option<Asset>>,
) -> Result<()> {
    // An empty slice of its own would point nowhere, and `memcmp` can take ten times as long over that.
    let mut last = (Asset::DEFAULT, ByteArray::from(Bytes::from(&RECORD[..0])));
    let spell = |asset: Option<Asset>| {
        let asset = asset?;
        if last.0 != asset {
            last = (asset, asset.to_string().as_str().into());
        }
        Some(last.1.clone())
    };
    column::<ByteArrayType>(group, values.map(spell))
}

fn texts(
    group: &mut Group<impl Write + Send>,
    values: impl Iterator<Item = Option<impl Display>>,
) -> Result<()> {
    let mut all = Vec::new();
    let places = Vec::from_iter(values.map(|text| {
        let start = all.len();
        write!(all, "{}", text?).expect("memory takes any text");
        Some(start..all.len())
    }));
    let all = Bytes::from(all);
    column::<ByteArrayType>(group, places.into_iter().map(|it| Some(all.slice(it?).into())))
}

/// Writes the group's next column.
fn column<T: DataType>(
    group: &mut Group<impl Write + Send>,
    values: impl Iterator<Item = Option<T::T>>,
) -> Result<()> {
    let (mut levels, mut present) =
        (Vec::with_capacity(GROUP_ROWS), Vec::with_capacity(GROUP_ROWS));
    for value in values {
        levels.push(value.is_some().into());
        present.extend(value);
    }
    let mut column = group.next_column()?.context("the schema has too few columns")?;
    let_others_run();
    column.typed::<T>().write_batch(&present, Some(&levels), None)?;
    let_others_run();
    Ok(column.close()?)
}
