package admin_test

import (
	"encoding/base64"
	"fmt"
)

const pendingPromise = "new Promise(() => {})"

// openReview shows a revoked laptop of user that has added the users USER-first and USER-second.
func (p consolePage) openReview(user string) {
	p.Helper()
	laptop := p.enrolUser(user)
	p.requireSuccess(laptop.CreateGroupWith(p.ctx, p.enrolUser(user+"-first").User(), p.enrolUser(user+"-second").User()))
	p.requireSuccess(laptop.Revoke(p.ctx, laptop.ID()))
	p.openUser(user)
	p.ClickElement("#revocations a")
	p.waitForRowCount("#changes", 2)
}

func testUndoAfterFailureFollowsCheckboxes(p consolePage) {
	p.openReview("selector")
	p.ClickElement("#changes input[aria-label$=first]")
	p.ClickElement("#changes input[aria-label$=second]")
	p.interceptCalls("UndoMembershipChanges", "Promise.reject(new TypeError('Failed to fetch'))")
	p.ClickElement("#undo-selected")
	p.ClickElement("#confirm")
	p.WaitForText("#confirmation-error", "may have taken effect")
	p.ClickElement("#cancel")
	p.ClickElement("#changes input[aria-label$=first]:checked")
	p.ClickElement("#undo-selected")
	p.WaitUntil("document.querySelector('#confirmation-text').textContent.endsWith('again: selector-second')")
}

func testUndoIsUnavailableWithPreviousTime(p consolePage) {
	p.openReview("corrector")
	p.enterTheftDate("2020-01-01")
	p.WaitForText("#undo-all:enabled", "")
	p.interceptCalls("ListMembershipChanges", pendingPromise)
	p.enterTheftDate("2021-01-01")
	p.waitUntilHidden("#undo-all:enabled")
}

func testUndoRefusesIncompleteTime(p consolePage) {
	p.openReview("incomplete")
	p.enterTheftDate("2020-01-01")
	p.WaitForText("#undo-all:enabled", "")
	p.EvaluateScript(`document.querySelector("#since-time").focus()`)
	p.PressKeys("04")
	p.ClickElement("#undo-all:enabled")
	p.WaitUntil(`document.activeElement.id === "since-time" && !document.querySelector("#confirmation").open`)
}

func testReviewIsHiddenForAnotherUser(p consolePage) {
	p.openReview("reviewed")
	p.EvaluateScript("location.hash = location.hash.replace('user=reviewed', 'user=reviewed-first')")
	p.WaitForText("#user", "reviewed-first")
	p.waitUntilHidden("#review")
}

// The page has seen an unacknowledged report that the service lacks, as after a restore.
func testLostReportIsShownAfterSelfRevocation(p consolePage) {
	laptop := p.enrolUser("restored")
	p.openUser("restored")
	key := laptop.ID()
	p.EvaluateScript(fmt.Sprintf(`void import(new URL("lost_revocations.js", document.querySelector("script[type=module]").src))
		.then((module) => module.watchRevocation("restored", { deviceKey: %q, acknowledged: false, isReported: true }))`,
		base64.StdEncoding.EncodeToString(key[:])))
	p.WaitForText("#revocations", "A restore has lost the revocation")
	p.requireSuccess(laptop.Revoke(p.ctx, laptop.ID()))
	p.WaitForText("#revocations", "A restore has lost the report")
}

func testSecondTapCannotConfirm(p consolePage) {
	laptop := p.enrolUser("tapper")
	p.openUser("tapper")
	targetID := p.EvaluateScript(fmt.Sprintf(`(document.querySelector(%q).click(),
		(box => document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2).id)(
			document.querySelector("#confirm").getBoundingClientRect()))`, buildRevokeSelector(laptop)))
	if targetID == "confirm" {
		p.Fatal("the confirm button accepts a tap as soon as the dialog opens")
	}
	p.ClickElement("#confirm")
	p.WaitForText("#devices", "revoked")
}

func testUnansweredPanelIsMarked(p consolePage) {
	p.ClickElement("#cluster-link")
	p.WaitForText("#cluster-view", "Cluster healthy")
	p.interceptCalls("GetClusterHealth", pendingPromise)
	p.WaitForText("#cluster-view.stale", "Cluster unreachable")
	p.ClickElement("#users-link")
	p.WaitUntil("!document.querySelector('#cluster-view table')")
}

func testSlowSearchDoesNotDelayAccount(p consolePage) {
	laptop := p.enrolUser("delayed")
	p.openUser("delayed")
	p.interceptCalls("FindUsers", pendingPromise)
	p.ClickElement(buildRevokeSelector(laptop))
	p.ClickElement("#confirm")
	p.WaitForText("#devices", "revoked")
}

func testDialogHasNoBidirectionalOverride(p consolePage) {
	laptop := p.enrolUser("reversed")
	phone := p.startDevice(laptop.LinkSibling, "reversed", "phone\u202e")
	p.openUser("reversed")
	p.ClickElement(buildRevokeSelector(phone))
	p.WaitForText("#confirmation-text", "phone\ufffd")
}
