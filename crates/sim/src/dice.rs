//! The only source of chance.

use std::ops::Range;

use rand::{
    Rng, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, SliceRandom},
};

pub struct Dice(SmallRng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(SmallRng::seed_from_u64(seed))
    }

    /// Dice of their own for another part of the simulator.
    pub fn fork(&mut self) -> Self {
        Self::new(self.any())
    }

    pub fn any(&mut self) -> u64 {
        self.0.random()
    }

    pub fn bytes(&mut self) -> [u8; 32] {
        self.0.random()
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random_bool(probability)
    }

    pub fn within(&mut self, range: Range<u64>) -> u64 {
        self.0.random_range(range)
    }

    pub fn below(&mut self, count: usize) -> usize {
        self.within(0..count as u64) as usize
    }

    /// A number whose order of magnitude is uniform, so that the brief is as likely as the long.
    pub fn scale(&mut self, range: Range<u64>) -> u64 {
        let (least, most) = (range.start.max(1), range.end - 1);
        let bits = self.0.random_range(least.ilog2()..=most.ilog2());
        self.0.random_range(least.max(1 << bits)..=most.min((2 << bits) - 1))
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        self.try_pick(choices).expect("there is a choice")
    }

    pub fn try_pick<T: Clone>(&mut self, choices: &[T]) -> Option<T> {
        choices.choose(&mut self.0).cloned()
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        items.shuffle(&mut self.0);
    }

    /// One of `choices`, each as likely as its weight.
    pub fn weigh<T: Copy>(&mut self, choices: &[(T, u32)]) -> T {
        choices.choose_weighted(&mut self.0, |choice| choice.1).expect("some weight is positive").0
    }
}
