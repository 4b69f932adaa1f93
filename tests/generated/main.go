// Moves amounts of every size through the client that is generated for Go.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	api "openapi"
)

var client, ctx = api.NewAPIClient(api.NewConfiguration()), context.Background()

func must[T any](answer T, _ *http.Response, err error) T {
	if err != nil {
		panic(err)
	}
	return answer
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
	request.SetTo(positive(to))
	request.SetAmount(positive(amount))
	return *request
}

func move(from, to, amount, asset string) {
	wallets, transfers, holds := client.WalletsAPI, client.TransfersAPI, client.HoldsAPI
	opening := api.OpenRequest{Ids: []api.Positive{positive(from), positive(to)}}
	opening.SetAsset(asset)
	expect(must(wallets.Open(ctx).OpenRequest(opening).Execute()).Count, "2")
	issue := api.NewIssueRequest(positive(amount), positive(from))
	issue.SetAsset(asset)
	expect(must(transfers.Issue(ctx).IssueRequest(*issue).IdempotencyKey("i").Execute()).Amount, amount)

	hold := api.NewHoldRequest(positive(amount), positive(from))
	expect(must(holds.Authorize(ctx).HoldRequest(*hold).IdempotencyKey("h").Execute()).Remaining, amount)
	expect(must(holds.Void(ctx, from+":h").Execute()).Released, amount)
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
	expect(must(wallets.History(ctx, to).Execute()).Events[0].GetBalanceAfter(), amount)
	expect(must(wallets.Change(ctx, to).WalletChange(api.WalletChange{Frozen: true}).Execute()).Frozen, "true")
	expect(must(client.ClusterAPI.Checkpoint(ctx).Execute()).Assets[asset].Issued, amount)

	row := api.RunRowRequest{From: positive(from), To: positive(to), Amount: positive(amount)}
	run := api.RunRequest{Name: asset, Rows: []api.RunRowRequest{row}}
	expect(must(client.RunsAPI.PayRun(ctx).RunRequest(run).Execute()).Rows[0].Amount, amount)

	_, _, err := wallets.Close(ctx, to).Execute()
	expect(err.(*api.GenericOpenAPIError).Model().(api.Problem).Code, "wallet_not_empty")
}

func main() {
	move("11", "12", "25", "GO1")
	move("3000000001", "3000000002", "3000000000", "GO2")
	move("9007199254740991", "9007199254740992", "9007199254740993", "GO3")
	move("18446744073709551614", "18446744073709551615", "9223372036854775807", "GO4")
	expect(len(must(client.ClusterAPI.Status(ctx).Execute()).Shards), "2")
	must(client.ClusterAPI.Machines(ctx).Execute())
	must(client.ClusterAPI.Reverts(ctx).Execute())
	must(client.ClusterAPI.Readyz(ctx).Execute())
	must(client.ClusterAPI.Healthz(ctx).Execute())
	must(client.ClusterAPI.Describe(ctx).Execute())
	must(client.ClusterAPI.Metrics(ctx).Execute())
	fmt.Println("go passed")
}
