import java.math.BigInteger;
import java.util.List;
import org.openapitools.client.*;
import org.openapitools.client.api.*;
import org.openapitools.client.model.*;

/** Calls every route, with numbers of every size, through a client that is generated for Java. */
public class Main {
  final WalletsApi wallets = new WalletsApi();
  final TransfersApi transfers = new TransfersApi();
  final HoldsApi holds = new HoldsApi();
  final RunsApi runs = new RunsApi();
  final EventsApi events = new EventsApi();
  final ClusterApi cluster = new ClusterApi();

  final SumOrNull noCeiling;

  /** Gson sends no null, so there the highest ceiling stands for none. */
  Main(boolean isGson) {
    noCeiling = isGson ? new SumOrNull(Long.MAX_VALUE) : new SumOrNull();
  }

  static Positive positive(String digits) {
    BigInteger number = new BigInteger(digits);
    return number.bitLength() < 64 ? new Positive(number.longValue()) : new Positive(digits);
  }

  static void expect(Object found, String wanted) {
    if (found instanceof AbstractOpenApiSchema either) found = either.getActualInstance();
    if (!String.valueOf(found).equals(wanted)) throw new AssertionError(found + " is not " + wanted);
  }

  static TransferRequest payment(String key, String from, String to, String amount) {
    return new TransferRequest().key(key).reference("order & " + key)
        .from(positive(from)).to(positive(to)).amount(positive(amount));
  }

  void move(BigInteger wallet, String amount, String asset) throws ApiException {
    String from = wallet.toString(), to = wallet.add(BigInteger.ONE).toString();
    expect(wallets.open(new OpenRequest().ids(List.of(positive(from), positive(to))).asset(asset)).getCount(), "2");
    IssueRequest issue = new IssueRequest().to(positive(from)).amount(positive(amount)).asset(asset);
    expect(transfers.issue(issue, "i").getAmount(), amount);

    HoldRequest hold = new HoldRequest().from(positive(from)).amount(positive(amount));
    expect(holds.authorize(hold, "h").getRemaining(), amount);
    expect(holds.authorize(hold.replaces(from + ":h"), "h2").getReplaces(), from + ":h");
    expect(holds.holds(from, null, null).getHolds().get(0).getRemaining(), amount);
    expect(holds.hold(from + ":h").getStatus(), "voided");
    expect(holds.callVoid(from + ":h2").getReleased(), amount);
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
    expect(wallets.history(to, null, null, null, null, null, "order & p").getEvents().get(0).getBalanceAfter(), amount);
    expect(cluster.checkpoint().getAssets().get(asset).getIssued(), amount);
    RunRowRequest row = new RunRowRequest().from(positive(to)).to(positive(from)).amount(positive(amount));
    expect(runs.payRun(new RunRequest().name(asset).rows(List.of(row))).getRows().get(0).getAmount(), amount);
    expect(runs.readRun(asset, null).getRows().get(0).getTo(), from);
    expect(transfers.transfer(payment("p2", from, to, amount), null).getStatus(), "completed");
    expect(transfers.cancel(payment("c", to, from, amount), null).getReason(), "cancelled");

    Batch group = new Batch().atomic(true).transfers(List.of(payment("g", to, from, amount), payment("g2", to, from, amount)));
    expect(((Outcome) transfers.batch(group).getResults().get(0).getActualInstance()).getCausedBy(), to + ":g2");
    RedemptionRequest redemption = new RedemptionRequest().from(positive(to)).amount(positive(amount)).asset(asset);
    expect(transfers.redeem(redemption, "r").getStatus(), "completed");

    Wallet bounded = wallets.change(to, new WalletChange().min(new Sum("-" + amount)).max(new SumOrNull(amount)));
    expect(bounded.getMin(), "-" + amount);
    expect(bounded.getMax(), amount);
    WalletChange unbounded = new WalletChange().max(noCeiling).boundsVersion(bounded.getBoundsVersion());
    expect(wallets.change(to, unbounded).getMax(), String.valueOf(noCeiling.getActualInstance()));
    expect(wallets.change(to, new WalletChange().frozen(true)).getFrozen(), "true");
    expect(wallets.close(from, null).getClosed(), "true");
  }

  void play() throws ApiException {
    move(new BigInteger("11"), "25", "J1");
    move(new BigInteger("3000000001"), "3000000000", "J2");
    move(new BigInteger("9007199254740991"), "9007199254740993", "J3");
    move(new BigInteger("18446744073709551614"), "9223372036854775807", "J4");
    expect(cluster.status().getShards().size(), "2");
    cluster.machines();
    cluster.reverts();
    cluster.readyz();
    cluster.healthz();
    cluster.describe();
    expect(cluster.metrics().contains("tollgate_"), "true");
    expect(cluster.readDocument().toString().contains("3.1.0"), "true");
    cluster.fault(new FaultRequest().action("heal").shard(0L));
    // A stream never ends, so a generated client can read only its refusal.
    try {
      events.events(null, null, "none", null);
      throw new AssertionError("a stream of no known type was not refused");
    } catch (ApiException refused) {
      expect(refused.getCode(), "422");
    }
  }

  /** Takes its library, which is `native` or `gson`, and a gateway's URL. */
  public static void main(String[] args) throws Exception {
    boolean isGson = args[0].equals("gson");
    ApiClient.class.getMethod(isGson ? "setBasePath" : "updateBaseUri", String.class)
        .invoke(Configuration.getDefaultApiClient(), args[1]);
    new Main(isGson).play();
    System.out.println("passed");
    System.exit(0);
  }
}
