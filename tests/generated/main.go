// Calls every route, with numbers of every size, through the client that is generated for Go.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"

	api "shop/tollgate"
)

var client, ctx = api.NewAPIClient(api.NewConfiguration()), context.Background()
var wallets, transfers, holds = client.WalletsAPI, client.TransfersAPI, client.HoldsAPI
var runs, events, cluster = client.RunsAPI, client.EventsAPI, client.ClusterAPI

func must[T any](answer T, _ *http.Response, err error) T {
	if err != nil {
		panic(err)
	}
	return answer
}

func refusal[T any](_ T, _ *http.Response, err error) api.Code {
	return err.(*api.GenericOpenAPIError).Model().(api.Problem).Code
}

func positive(digits string) api.Positive {
	if number, err := strconv.ParseInt(digits, 10, 64); err == nil {
		return api.Positive{Int64: &number}
	}
	return api.Positive{String: &digits}
}

func expect(found any, wanted string) {
	if either, ok := found.(json.Marshaler); ok {
		text, _ := either.MarshalJSON()
		found = strings.Trim(string(text), `"`)
	}
	if fmt.Sprint(found) != wanted {
		panic(fmt.Sprint(found, " is not ", wanted))
	}
}

func payment(key, from, to, amount string) api.TransferRequest {
	request := api.NewTransferRequest(positive(from))
	request.SetKey(key)
	request.SetReference("order & " + key)
	request.SetTo(positive(to))
	request.SetAmount(positive(amount))
	return *request
}

func move(from, to, amount, asset string) {
	opening := api.OpenRequest{Ids: []api.Positive{positive(from), positive(to)}}
	opening.SetAsset(asset)
	expect(must(wallets.Open(ctx).OpenRequest(opening).Execute()).Count, "2")
	issue := api.NewIssueRequest(positive(amount), positive(from))
	issue.SetAsset(asset)
	expect(must(transfers.Issue(ctx).IssueRequest(*issue).IdempotencyKey("i").Execute()).Amount, amount)

	hold := api.NewHoldRequest(positive(amount), positive(from))
	expect(must(holds.Authorize(ctx).HoldRequest(*hold).IdempotencyKey("h").Execute()).Remaining, amount)
	hold.SetReplaces(from + ":h")
	expect(must(holds.Authorize(ctx).HoldRequest(*hold).IdempotencyKey("h2").Execute()).GetReplaces(), from+":h")
	expect(must(holds.Holds(ctx, from).Execute()).Holds[0].Remaining, amount)
	expect(must(holds.Hold(ctx, from+":h").Execute()).Status, "voided")
	expect(must(holds.Void(ctx, from+":h2").Execute()).Released, amount)
	expect(must(transfers.Lookup(ctx, from+":h").Execute()).GetHoldStatus(), "voided")

	paid := must(transfers.Transfer(ctx).TransferRequest(payment("p", from, to, amount)).Execute())
	expect(paid.Status, "completed")
	expect(paid.GetTo(), to)
	rows := []api.TransferRequest{payment("p", from, to, amount), payment("h", from, to, amount)}
	results := must(transfers.Batch(ctx).Batch(api.Batch{Transfers: rows}).Execute()).Results
	expect(results[0].Outcome.Amount, amount)
	expect(results[1].Problem.GetExisting().Amount, amount)

	expect(must(wallets.Wallet(ctx, to).Execute()).Final, amount)
	expect(must(wallets.Wallet(ctx, to).AtMs(0).Execute()).Final, "0")
	many := must(wallets.Wallets(ctx).Ids(to + ",999").Execute()).Wallets
	expect(many[0].Final, amount)
	expect(many[1] == nil, "true")
	expect(must(wallets.History(ctx, to).Reference("order & p").Execute()).Events[0].GetBalanceAfter(), amount)
	expect(must(cluster.Checkpoint(ctx).Execute()).Assets[asset].Issued, amount)

	row := api.RunRowRequest{From: positive(to), To: positive(from), Amount: positive(amount)}
	run := api.RunRequest{Name: asset, Rows: []api.RunRowRequest{row}}
	expect(must(runs.PayRun(ctx).RunRequest(run).Execute()).Rows[0].Amount, amount)
	expect(must(runs.ReadRun(ctx, asset).Execute()).Rows[0].To, from)
	expect(must(transfers.Transfer(ctx).TransferRequest(payment("p2", from, to, amount)).Execute()).Status, "completed")
	expect(must(transfers.Cancel(ctx).TransferRequest(payment("c", to, from, amount)).Execute()).GetReason(), "cancelled")
	expect(refusal(wallets.Close(ctx, to).Execute()), "wallet_not_empty")

	group := api.NewBatch([]api.TransferRequest{payment("g", to, from, amount), payment("g2", to, from, amount)})
	group.SetAtomic(true)
	expect(must(transfers.Batch(ctx).Batch(*group).Execute()).Results[0].Outcome.GetCausedBy(), to+":g2")
	redemption := api.NewRedemptionRequest(positive(amount), positive(to))
	redemption.SetAsset(asset)
	expect(must(transfers.Redeem(ctx).RedemptionRequest(*redemption).IdempotencyKey("r").Execute()).Status, "completed")

	debt, bounds := "-"+amount, api.NewWalletChange()
	bounds.SetMin(api.Sum{String: &debt})
	bounds.SetMax(api.SumOrNull{String: &amount})
	bounded := must(wallets.Change(ctx, to).WalletChange(*bounds).Execute())
	expect(bounded.Min, debt)
	expect(bounded.GetMax(), amount)
	unbounded := api.WalletChange{BoundsVersion: &bounded.BoundsVersion}
	unbounded.SetMaxNil()
	expect(must(wallets.Change(ctx, to).WalletChange(unbounded).Execute()).Max.Get() == nil, "true")
	freeze := api.NewWalletChange()
	freeze.SetFrozen(true)
	expect(must(wallets.Change(ctx, to).WalletChange(*freeze).Execute()).Frozen, "true")
}

func main() {
	client.GetConfig().Servers[0].URL = os.Args[1]
	move("11", "12", "25", "GO1")
	move("3000000001", "3000000002", "3000000000", "GO2")
	move("9007199254740991", "9007199254740992", "9007199254740993", "GO3")
	move("18446744073709551614", "18446744073709551615", "9223372036854775807", "GO4")
	expect(len(must(cluster.Status(ctx).Execute()).Shards), "2")
	must(cluster.Machines(ctx).Execute())
	must(cluster.Reverts(ctx).Execute())
	must(cluster.Readyz(ctx).Execute())
	must(cluster.Healthz(ctx).Execute())
	must(cluster.Describe(ctx).Execute())
	must(cluster.Metrics(ctx).Execute())
	expect(must(cluster.ReadDocument(ctx).Execute())["openapi"], "3.1.0")
	must(cluster.Fault(ctx).FaultRequest(*api.NewFaultRequest("heal", 0)).Execute())
	// A stream never ends, so a generated client can read only its refusal.
	expect(refusal(events.Events(ctx).Types("none").Execute()), "invalid_input")
	fmt.Println("passed")
}
