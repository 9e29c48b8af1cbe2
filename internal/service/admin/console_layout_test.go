package admin_test

import (
	"strings"

	"korvel.example/korvel/internal/service/signin"
)

func testSearchFindsPartOfAWord(p consolePage) {
	for _, user := range []string{"王小明", "小明", "小明华", "李小明"} {
		p.enrolUser(user)
	}
	p.EvaluateScript(`Object.assign(document.querySelector("#prefix"), { value: "小明" }).dispatchEvent(new Event("input"))`)
	p.waitForUsers([]string{"小明", "小明华", "李小明", "王小明"})
}

func testPollKeepsTheSelectionAfterAReport(p consolePage) {
	laptop := p.enrolUser("copier")
	phone := p.startDevice(laptop.LinkSibling, "copier", "phone")
	p.requireSuccess(phone.Revoke(p.ctx, laptop.ID()))
	p.requireSuccess(phone.WatchRevocation(p.ctx, laptop.ID(), nil))
	laptop.Disconnect() // A change of presence replaces the nodes.
	p.openUser("copier")
	p.WaitForText("#revocations", "Done")
	p.WaitUntil(`[...document.querySelectorAll("#devices tr")].filter(row => row.textContent.includes("Connected now"))
		.map(row => row.textContent.includes("phone")).join() == "true"`)
	p.EvaluateScript(`window.nodes = ["#devices", "#recovery-hold", "#revocations"].map(id => document.querySelector(id).lastChild)`)
	p.interceptCalls("GetAccount", "(window.pollCount = (window.pollCount ?? 0) + 1)")
	p.WaitUntil("window.pollCount >= 2")
	if replacedCount := p.EvaluateScript("nodes.filter(node => !node.isConnected).length"); replacedCount != "0" {
		p.Fatalf("a poll has replaced %s nodes, expected 0", replacedCount)
	}
}

func testLongNameFitsTheAuditLog(p consolePage) {
	p.enrolUser(strings.Repeat("W", 200))
	p.ClickElement("#audit-link")
	p.WaitForText("#organization-audit", "WWW")
	p.requireInViewport("#audit-view h2")
	p.saveScreenshot("long-name")
}

func testErrorMovesNoButton(p consolePage) {
	const readPosition = `document.querySelector("#deactivate").getBoundingClientRect().top`
	p.openUser(p.enrolUser("steady").User())
	position := p.EvaluateScript(readPosition)
	p.interceptCalls("api/", "Promise.reject(new TypeError('Failed to fetch'))")
	p.WaitForText("#account.stale", "steady")
	p.WaitForText("#search.stale", "Find a user")
	p.requireInViewport("#error")
	p.saveScreenshot("error")
	if newPosition := p.EvaluateScript(readPosition); newPosition != position {
		p.Fatalf("the button is at %s, expected %s", newPosition, position)
	}
}

func testSecondClickShowsTheReview(p consolePage) {
	p.openReview("repeater")
	p.EvaluateScript(`document.querySelector("#prefix").focus()`)
	p.ClickElement("#revocations a")
	p.waitForFocus("#review-title")
	p.requireInViewport("#review-title")
}

func testLastDeviceWarningFollowsTheAccount(p consolePage) {
	laptop := p.enrolUser("single")
	p.openUser("single")
	p.ClickElement(buildRevokeSelector(laptop))
	p.WaitForText("#confirmation-warning", "only device")
	p.startDevice(laptop.LinkSibling, "single", "phone")
	p.waitUntilHidden("#confirmation-warning")
}

func testOwnDeactivationIsExplained(p consolePage) {
	p.openUser(p.enrolUser(signin.DevelopmentAdministrator).User())
	p.ClickElement("#deactivate")
	p.WaitForText("#confirmation-warning", "your own account")
	p.ClickElement("#confirm")
	p.WaitForText("#error", "Your own account is deactivated")
}
