-- A ledger with Tollgate's rules: no overdrafts, a resend never pays twice, a rejection is
-- remembered, and a wallet's history can be read.

-- Room on each page keeps an update there, and out of the index.
create table accounts (
    id bigint primary key,
    balance bigint not null check (balance >= 0)
) with (fillfactor = 70);

-- There are no foreign keys, which would lock each account a second time.
create table transfers (
    payer bigint not null,
    key uuid not null,
    payee bigint not null,
    amount bigint not null check (amount > 0),
    at timestamptz not null default now(),
    completed boolean not null default true,
    primary key (payer, key)
);
create index on transfers (payee, at);

-- Accounts are locked in the order of their IDs, so there is no deadlock. The merchant has the
-- highest, so its lock is taken last and is held for little more than the commit.
create function transfer(k uuid, debtor bigint, creditor bigint, units bigint) returns text
language plpgsql as $$
declare
    credited boolean := false;
begin
    insert into transfers values (debtor, k, creditor, units) on conflict do nothing;
    if not found then
        return (
            select case
                when (payee, amount) <> (creditor, units) then 'conflict'
                when completed then 'completed'
                else 'rejected'
            end
            from transfers where payer = debtor and key = k
        );
    end if;

    if creditor < debtor then
        update accounts set balance = balance + units where id = creditor;
        credited := found;
    end if;
    update accounts set balance = balance - units where id = debtor and balance >= units;
    if found then
        if not credited then
            update accounts set balance = balance + units where id = creditor;
        end if;
        if found then
            return 'completed';
        end if;
        update accounts set balance = balance + units where id = debtor;
    elsif credited then
        update accounts set balance = balance - units where id = creditor;
    end if;
    update transfers set completed = false where payer = debtor and key = k;
    return 'rejected';
end
$$;
