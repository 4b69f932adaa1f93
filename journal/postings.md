# A transfer yields its postings

## The problem

The books, the export, the check of a backup and the API each had their own match on what a kind of transfer and a step do to money. Most other code asked `payee()`, which can name only one wallet.
A transfer with several legs would have compiled, and been wrong in each of those places.

## The options

| `postings()` gives | |
|---|---|
| a `Vec` or a `SmallVec` | Every plain transfer pays for a length and a loop. Code that takes the first item goes on compiling when there are more |
| an iterator | It costs nothing, and has the same flaw |
| one entry for each side, as in double-entry books | A receipt, an offer and an event each stand for a debit together with its credit, so all would have to pair the entries again |
| **`[Posting; 1]`, each with `from`, `to` and `amount`** | Loops are already right for several. Code that cannot loop writes `let [posting] = ...`, and the compiler lists each such place when the type changes |

Only the last was built. An issue is a posting from `Account::Supply`, and a redemption is one to it, so the books have one path for all three kinds. They check every local payee, take the sum from the source, and deliver.
`Step::changes` and `Step::histories` say what an event did and whom it concerns, for the books' links, the export, the check of a backup and the API.

Legs will be more postings, a hold another account, and an asset a field of the posting. A refund is an ordinary posting of a new kind. None of those is built.
`payee()` remains for clients and tests, and is itself one of the places that will stop compiling.

## What it cost

Seeds 0 to 199 kept their digest. With [the stored forms](stored-formats.md#cost) a payment took 77 more instructions of about 4,300, of which 30 are in `post`. A change to the encoder more than paid that back.
`post` now also refuses a payment that would overflow its payee, where it used to panic. Only forged money can bring that about.
