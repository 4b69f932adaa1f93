//! The books of one shard.
