import java.math.BigInteger;
import java.util.List;
import org.openapitools.client.ApiException;
import org.openapitools.client.api.*;
import org.openapitools.client.model.*;

/** Moves amounts of every size through a client that is generated for Java. */
public class Main {
  static final WalletsApi wallets = new WalletsApi();
  static final TransfersApi transfers = new TransfersApi();
  static final HoldsApi holds = new HoldsApi();
  static final ClusterApi cluster = new ClusterApi();

  static Positive positive(String digits) {
    BigInteger number = new BigInteger(digits);
    return number.bitLength() < 64 ? new Positive(number.longValue()) : new Positive(digits);
  }

  static void expect(Object found, String wanted) {
    if (found instanceof AbstractOpenApiSchema either) found = either.getActualInstance();
    if (!String.valueOf(found).equals(wanted)) throw new AssertionError(found + " is not " + wanted);
  }

  static TransferRequest payment(String key, String from, String to, String amount) {
    return new TransferRequest().key(key).from(positive(from)).to(positive(to)).amount(positive(amount));
  }

  static void move(BigInteger wallet, String amount, String asset) throws ApiException {
    String from = wallet.toString(), to = wallet.add(BigInteger.ONE).toString();
    expect(wallets.open(new OpenRequest().ids(List.of(positive(from), positive(to))).asset(asset)).getCount(), "2");
    IssueRequest issue = new IssueRequest().to(positive(from)).amount(positive(amount)).asset(asset);
    expect(transfers.issue(issue, "i").getAmount(), amount);

    expect(holds.authorize(new HoldRequest().from(positive(from)).amount(positive(amount)), "h").getRemaining(), amount);
    expect(holds.callVoid(from + ":h").getReleased(), amount);
    expect(transfers.lookup(from + ":h", null, null, null).getHoldStatus(), "voided");

    Outcome paid = transfers.transfer(payment("p", from, to, amount), null);
    expect(paid.getStatus(), "completed");
    expect(paid.getTo(), to);
    Batch rows = new Batch().transfers(List.of(payment("p", from, to, amount), payment("h", from, to, amount)));
    List<BatchResult> results = transfers.batch(rows).getResults();
    expect(((Outcome) results.get(0).getActualInstance()).getAmount(), amount);
    expect(((Problem) results.get(1).getActualInstance()).getExisting().getAmount(), amount);

    expect(wallets.wallet(to, null).getFinal(), amount);
    expect(wallets.wallet(to, 0L).getFinal(), "0");
    List<Wallet> many = wallets.wallets(to + ",999").getWallets();
    expect(many.get(0).getFinal(), amount);
    expect(many.get(1), "null");
    expect(wallets.history(to, null, null, null, null, null).getEvents().get(0).getBalanceAfter(), amount);
    expect(wallets.change(to, new WalletChange().frozen(true)).getFrozen(), "true");
    expect(cluster.checkpoint().getAssets().get(asset).getIssued(), amount);
    RunRowRequest row = new RunRowRequest().from(positive(from)).to(positive(to)).amount(positive(amount));
    expect(new RunsApi().payRun(new RunRequest().name(asset).rows(List.of(row))).getRows().get(0).getAmount(), amount);
    expect(wallets.close(from, null).getClosed(), "true");
  }

  public static void main(String[] args) throws ApiException {
    // The two libraries share a cluster, so each has its own wallets and assets.
    BigInteger offset = BigInteger.valueOf(args[0].equals("gson") ? 10 : 20);
    String asset = args[0].toUpperCase();
    move(BigInteger.valueOf(100).subtract(offset), "25", asset + 1);
    move(BigInteger.TWO.pow(32).subtract(offset), "3000000000", asset + 2);
    move(BigInteger.TWO.pow(54).subtract(offset), "9007199254740993", asset + 3);
    move(BigInteger.TWO.pow(64).subtract(offset), "9223372036854775807", asset + 4);
    expect(cluster.status().getShards().size(), "2");
    cluster.machines();
    cluster.reverts();
    cluster.readyz();
    cluster.healthz();
    cluster.describe();
    System.out.println(args[0] + " passed");
    System.exit(0);
  }
}
