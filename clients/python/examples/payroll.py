"""A payroll that is safe to send twice: run it again, and nobody is paid again.

python payroll.py 2027-01
"""

import sys

from tollgate import Client, Outcome, Payment

EMPLOYER = 8000
SALARIES = {EMPLOYER + number: 2_000 + 10 * number for number in range(1, 201)}


def pay(ledger: Client, month: str) -> bool:
    # Each key says what the payment is for, and nothing about this run. So it does not matter
    # how far an earlier run got before it died.
    payments = [
        Payment(key=f"salary.{month}.{employee}", payer=EMPLOYER, payee=employee, amount=salary)
        for employee, salary in SALARIES.items()
    ]
    paid = 0
    for payment, result in zip(payments, ledger.batch(payments), strict=True):
        if not isinstance(result, Outcome):
            print(f"{payment.key}: {result}; run the payroll again")
        elif result.status != "completed":
            # This is remembered. Once the cause is fixed, pay under a new key.
            print(f"{payment.key}: {result.status}, {result.reason}")
        else:
            paid += 1
    print(f"{paid} of {len(payments)} salaries for {month} are paid")
    return paid == len(payments)


if __name__ == "__main__":
    month = sys.argv[1] if len(sys.argv) > 1 else "2027-01"
    with Client() as ledger:
        ledger.open_wallets([EMPLOYER, *SALARIES])
        ledger.issue(key=f"funding.{month}", to=EMPLOYER, amount=2 * sum(SALARIES.values()))
        all_paid = pay(ledger, month)
        print(f"the employer has {ledger.wallet(EMPLOYER).final:,} left")
    sys.exit(0 if all_paid else 1)
