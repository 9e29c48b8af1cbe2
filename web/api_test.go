//go:build browsertest

package web_test

import (
	"fmt"
	"testing"
)

// runChecks calls the function runChecks of a module in testdata.
func (p chatPage) runChecks(fileName string) {
	p.NavigateTo(p.url + "/testdata/empty.html")
	// A script that WebDriver evaluates has no base URL for imports.
	source := fmt.Sprintf(`window.outcome = await import("/testdata/%s").then(module => module.runChecks())
		.then(() => "passed", error => error + "\n" + error.stack)`, fileName)
	p.EvaluateScript(fmt.Sprintf(
		`document.body.append(Object.assign(document.createElement("script"), { type: "module", text: %q }))`, source))
	p.WaitUntil("window.outcome")
	if outcome := p.EvaluateScript("window.outcome"); outcome != "passed" {
		p.Error(outcome)
	}
}

func TestInvalidInputAbortAndStorage(t *testing.T) {
	runInEachBrowser(t, func(p chatPage) { p.runChecks("api_checks.js") })
}

func TestTheftReviewAndRecovery(t *testing.T) {
	runInEachBrowser(t, func(p chatPage) { p.runChecks("theft_checks.js") })
}

func TestItemsFollowTheCallsOrderAndOutliveALockout(t *testing.T) {
	runInEachBrowser(t, func(p chatPage) { p.runChecks("item_checks.js") })
}
