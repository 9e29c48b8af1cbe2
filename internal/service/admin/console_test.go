package admin_test

import (
	"errors"
	"fmt"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/release"
	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/internal/sim/fixture"
)

func TestConsole(t *testing.T) {
	runScenarios(t, []consoleScenario{
		{"search", testSearchIgnoresCaseAccentsAndOrder},
		{"search pages", testExactMatchIsFirstAndSearchHasPages},
		{"former holder", testFormerHolderIsMarked},
		{"revocation", testRevocationShowsProgress},
		{"undo", testUndoRemovesSelectedUsers},
		{"review", testDecisionRevokesAndRemovesTheSelection},
		{"messages", testSentMessagesAreListed},
		{"erasure", testErasureSignsInAgain},
		{"back", testBackClosesTheDialog},
		{"slow request", testRunningRequestCannotBeCancelled},
		{"audit log", testAuditLogHasPages},
		{"equal names", testDevicesOfOneNameAreDistinct},
		{"only device", testOnlyDeviceHasAWarning},
		{"recovery", testRecoveryIsApprovedByItsCode},
		{"job", testListIsRevokedAsOneJobAndRecovered},
		{"focus after a dialog", testClosedDialogDoesNotTakeFocus},
		{"focus after a late reply", testLatePanelDoesNotTakeFocus},
		{"click during an update", testUpdateDoesNotCancelClick},
		{"selection after a failed undo", testUndoAfterFailureFollowsCheckboxes},
		{"undo with the previous time", testUndoIsUnavailableWithPreviousTime},
		{"incomplete time", testUndoRefusesIncompleteTime},
		{"review of another user", testReviewIsHiddenForAnotherUser},
		{"lost report", testLostReportIsShownAfterSelfRevocation},
		{"double tap", testSecondTapCannotConfirm},
		{"unanswered panel", testUnansweredPanelIsMarked},
		{"slow search", testSlowSearchDoesNotDelayAccount},
		{"bidirectional override", testDialogHasNoBidirectionalOverride},
		{"substring", testSearchFindsPartOfAWord},
		{"selection during a recovery hold", testPollKeepsTheSelectionAfterAReport},
		{"long name", testLongNameFitsTheAuditLog},
		{"error during a click", testErrorMovesNoButton},
		{"second click on the review", testSecondClickShowsTheReview},
		{"outdated warning", testLastDeviceWarningFollowsTheAccount},
		{"keyboard in a narrow window", testKeyboardInNarrowWindow},
		{"old sign-in", testOldSignInIsRepeated},
		{"errors", testErrorsSayWhatToDo},
		{"stopped nodes", testStoppedNodesAreShown}, // It ends the console.
	})
}

func TestConsoleWarnsOfOwnDeactivation(t *testing.T) {
	runScenarios(t, []consoleScenario{{"own account", testOwnDeactivationIsExplained}})
}

func testRevocationShowsProgress(p consolePage) {
	const user, laptopName = "yaw<b>&co#1", `<img src=x onerror="alert(1)"> laptop`
	laptop := p.startDevice(engine.Enrol, user, laptopName)
	phone := p.startDevice(laptop.LinkSibling, user, "phone")
	for range 3 {
		p.requireSuccess(phone.CreateGroup(p.ctx))
	}
	phone.Disconnect()
	p.PressKeys("yaw")
	p.WaitForText("#users li:only-child", user)
	p.ClickElement("#users a")
	p.WaitForText("#user", user)
	p.WaitForText("#devices", laptopName)

	p.ClickElement(buildRevokeSelector(laptop))
	p.WaitForText("#confirmation", laptopName)
	p.waitUntilHidden("#confirmation-warning")
	p.ClickElement("#confirm")
	p.WaitForText("#revocations", "Locked out and sealed")
	p.WaitForText("#revocations", "0 refreshed, 0 evicted, 3 pending")
	p.WaitForText("#revocations", "Waiting for another device")

	phone.Connect()
	p.WaitForText("#revocations", "3 refreshed, 0 evicted, 0 pending")
	p.WaitForText("#revocations", "Done")
	p.WaitForText("#audit", "administrator admin")
}

func testRecoveryIsApprovedByItsCode(p consolePage) {
	laptop := p.enrolUser("adwoa.recovery")
	p.requireSuccess(laptop.Revoke(p.ctx, laptop.ID()))
	p.openUser("adwoa.recovery")
	p.waitUntilHidden("#recovery")
	p.ClickElement(buildRevokeSelector(laptop))
	p.WaitForText("#confirmation", "as stolen")
	p.ClickElement("#confirm")
	p.WaitForText("#recovery-hold", "signing in is not enough")
	submitCode := func(keys string) {
		p.waitUntilHidden("#confirmation")
		p.EvaluateScript("document.querySelector('#recovery').reset()")
		p.ClickElement("#recovery-code")
		p.PressKeys(keys)
		p.ClickElement("#approve-recovery")
		p.WaitForText("#confirmation", "Verify who is asking")
		p.ClickElement("#confirm")
	}
	p.startDevice(fixture.RecoverWithApprover(func(_, code string) error {
		submitCode(code + "0")
		p.WaitForText("#confirmation-error", "is not a recovery code")
		p.ClickElement("#cancel")
		submitCode(code)
		p.WaitForText("#recovery-result", "Approved")
		p.saveScreenshot("recovery")
		return nil
	}), "adwoa.recovery", "new laptop")
	p.WaitForText("#devices", "new laptop")
	p.WaitForText("#audit", "recovery approved")
}

func testUndoRemovesSelectedUsers(p consolePage) {
	laptop, accomplice, second := p.enrolUser("esi"), p.enrolUser("mallory"), p.enrolUser("trudy")
	group, err := p.enrolUser("ama").CreateGroupWith(p.ctx, "esi")
	requireNoError(p.TB, errors.Join(err, laptop.SyncGroup(p.ctx, group)))
	p.requireSuccess(laptop.AddMembers(p.ctx, group, "mallory"))
	p.requireSuccess(laptop.RemoveMembers(p.ctx, group, "ama"))
	requireNoError(p.TB, accomplice.SyncGroup(p.ctx, group))
	p.requireSuccess(accomplice.AddMembers(p.ctx, group, "trudy"))
	requireNoError(p.TB, second.SyncGroup(p.ctx, group))
	p.requireSuccess(laptop.Revoke(p.ctx, laptop.ID()))

	p.openUser("esi")
	p.WaitForText("#revocations", "membership changes by the device: 2")
	p.ClickElement("#revocations a")
	p.waitForRowCount("#changes", 3)
	p.WaitForText("#changes", "A member of the group must add this user again")
	p.ClickElement("#changes input[aria-label$=trudy]")
	p.saveScreenshot("changes")
	p.ClickElement("#undo-selected")
	p.WaitForText("#confirmation", "again: trudy")
	p.ClickElement("#confirm")
	p.WaitForText("#changes", "Undone")
	p.WaitForText("#audit", "additions undone: 1")
	if _, err := second.UpdateLeaf(p.ctx, group); !errors.Is(err, engine.ErrNotMember) {
		p.Fatalf("the removed user's commit returned %v, expected ErrNotMember", err)
	}

	p.WaitForText("#changes", "Can still read")
	p.WaitForText("#undo-all:disabled", "")
	p.WaitForText("#since-note", "Enter the date of the theft")
	p.enterTheftDate("2020-01-01")
	p.WaitForText("#since-note", "2020")
	p.EvaluateScript(`(window.isPreviousPage = true, setTimeout(() => location.reload()))`)
	p.WaitUntil("!window.isPreviousPage")
	p.WaitForText("#since-note", "2020")
	p.openUser("ama")
	p.waitUntilHidden("#review")
	p.EvaluateScript("history.back()")
	p.WaitForText("#since-note", "2020")
	p.ClickElement("#undo-all:enabled")
	p.ClickElement("#confirm")
	p.WaitUntil("!document.querySelector('#changes input')")

	p.ClickElement("#audit-link")
	for _, user := range []string{"trudy", "mallory"} {
		p.WaitUntil(`[...document.querySelectorAll("#organization-audit tr")].some(row =>
			/esi.*additions undone.*%s.*laptop %s/.test(row.textContent))`, user, abbreviateID(laptop))
	}
	p.saveScreenshot("undo-audit")
}

func testSentMessagesAreListed(p consolePage) {
	laptop := p.enrolUser("kobina")
	group, err := laptop.CreateGroup(p.ctx)
	requireNoError(p.TB, err)
	position, err := laptop.Send(p.ctx, group, []byte("wire the money"))
	requireNoError(p.TB, err)
	p.requireSuccess(laptop.Revoke(p.ctx, laptop.ID()))
	p.openUser("kobina")
	p.ClickElement("#revocations a")
	p.WaitForText("#messages", "Enter the date of the theft")
	p.interceptCalls("ListSentMessages", "Promise.reject(new TypeError('Failed to fetch'))")
	p.enterTheftDate("2020-01-01")
	p.WaitForText("#messages", "The list is incomplete")
	p.EvaluateScript("window.fetch = originalFetch")
	p.ClickElement("#search-again")
	p.WaitForText("#messages", fmt.Sprintf("%s\t%d", group, position.Sequence))
	p.WaitForText("#messages", "in this period: 1.")
	p.saveScreenshot("messages")
	p.enterTheftDate("2999-01-01")
	p.WaitForText("#since-note", "in the future")
	p.WaitForText("#messages", "in this period: 0.")
}

func testBackClosesTheDialog(p consolePage) {
	p.enrolUser("first")
	p.openUser("first")
	for _, button := range []string{"#deactivate", buildRevokeSelector(p.enrolUser("second"))} {
		p.openUser("second")
		p.ClickElement(button)
		p.WaitForText("#confirmation", "second")
		p.EvaluateScript("history.back()")
		p.WaitForText("#user", "first")
		p.waitUntilHidden("#confirmation")
	}
}

func testRunningRequestCannotBeCancelled(p consolePage) {
	p.openUser(p.enrolUser("leaver").User())
	p.interceptCalls("DeactivateAccount", "(window.delayedCall = Promise.withResolvers()).promise")
	p.ClickElement("#deactivate")
	p.ClickElement("#confirm")
	p.PressKeys("\x1b\x1b")
	p.WaitForText("#confirmation-progress", "cannot be cancelled")
	p.waitUntilHidden("#cancel")
	p.saveScreenshot("progress")

	p.EvaluateScript("delayedCall.reject(new Error('timeout'))")
	p.WaitForText("#confirmation-error", "may have taken effect")
	p.WaitForText("#cancel", "Close")
	p.ClickElement("#confirm")
	p.waitUntilHidden("#cancel")
	p.EvaluateScript("delayedCall.resolve()")
	p.WaitForText("#devices", "Deactivated")
	p.waitUntilHidden("#confirmation")
}

func testAuditLogHasPages(p consolePage) {
	laptop := p.enrolUser("collector")
	for range 8 { // Each iteration makes 5 entries.
		tablet := p.startDevice(laptop.LinkSibling, "collector", "tablet")
		p.requireSuccess(laptop.Revoke(p.ctx, tablet.ID()))
		p.requireSuccess(laptop.WatchRevocation(p.ctx, tablet.ID(), nil))
	}
	p.openUser("collector")
	p.waitForRowCount("#audit", 30)
	p.ClickElement("#older-user-entries")
	p.waitForRowCount("#audit", 11)
	p.WaitForText("#audit", "enrolled")
	p.WaitForText("#audit", "no older entries")
	p.ClickElement("#newest-user-entries")
	p.waitForRowCount("#audit", 30)

	p.enrolUser("newcomer")
	p.ClickElement("#audit-link")
	p.WaitForText("#organization-audit", "newcomer")
	p.WaitForText("#organization-audit", "collector")
	p.WaitForText("#organization-audit", "\tlaptop "+abbreviateID(laptop))
	p.WaitForText("#organization-audit", "revoked\ttablet ")
	p.saveScreenshot("audit")
	p.ClickElement("#older-organization-entries")
	p.WaitUntil("!document.querySelector('#organization-audit').innerText.includes('newcomer')")
}

func testDevicesOfOneNameAreDistinct(p consolePage) {
	old := p.enrolUser("kwame")
	replacement := p.startDevice(old.LinkSibling, "kwame", "laptop")
	p.requireSuccess(replacement.Revoke(p.ctx, old.ID()))
	p.openUser("kwame")
	p.WaitForText("#revocations h3", "laptop "+abbreviateID(old))
	p.WaitForText("#audit", "revoked\tlaptop "+abbreviateID(old)+"\tlaptop "+abbreviateID(replacement))
	p.WaitForText("#devices tr:has(button) [data-heading='Last seen']", "Connected now")
	p.WaitForText("#devices tr:has(.bad) [data-heading='Last seen']", p.EvaluateScript("new Date().getFullYear()"))
}

func testOnlyDeviceHasAWarning(p consolePage) {
	laptop := p.enrolUser("akua")
	p.requireSuccess(laptop.CreateGroup(p.ctx))
	p.openUser("akua")
	p.ClickElement(buildRevokeSelector(laptop))
	p.WaitForText("#confirmation-warning", "only device")
	p.ClickElement("#confirm")
	p.WaitForText("#devices", "must recover the account")
	p.WaitForText("#revocations", "Waiting for the user to recover")
}

func testKeyboardInNarrowWindow(p consolePage) {
	laptop := p.startDevice(engine.Enrol, "nana.owusu-ansah@subsidiary.example.com", "LAPTOP-0123456789ABCDEF0123456789")
	p.requireSuccess(laptop.CreateGroup(p.ctx))
	button := buildRevokeSelector(laptop)
	p.SetViewport(360, 640)
	p.PressKeys("owusu")
	p.WaitForText("#users li:only-child", "nana")
	p.PressKeys("\t\t\r")
	p.waitForFocus("#user")
	p.requireInViewport(button)
	p.PressKeys("\t\t")
	p.waitForFocus(button)
	p.saveScreenshot("narrow-account")

	p.requireSuccess(laptop.CreateGroup(p.ctx)) // The page replaces the focused button.
	p.WaitForText("#devices", "Groups: 2")
	p.PressKeys("\r")
	p.waitForFocus("#cancel")
	p.requireSuccess(laptop.CreateGroup(p.ctx))
	p.WaitForText("#devices", "Groups: 3")
	p.PressKeys("\x1b")
	p.waitForFocus(button)

	p.PressKeys("\r\t")
	p.requireInViewport("#confirm")
	p.saveScreenshot("narrow-dialog")
	p.PressKeys("\r")
	p.WaitForText("#revocations", "Locked out")
	p.waitForFocus("#user")
	p.requireInViewport("#user")
	p.EvaluateScript("document.querySelector('#revocations').scrollIntoView()")
	p.saveScreenshot("narrow-revocation")
}

func testErrorsSayWhatToDo(p consolePage) {
	p.openUser(p.enrolUser("adwoa").User())
	p.interceptCalls("api/", "Promise.reject(new TypeError('Failed to fetch'))")
	p.WaitForText("#error", "Check your network connection")
	p.WaitForText("#account.stale", "adwoa")
	p.EvaluateScript("window.fetch = originalFetch")
	p.waitUntilHidden("#error")

	p.EvaluateScript(`sessionStorage.setItem("session", JSON.stringify({ idToken: "expired" }))`)
	p.WaitForText("#error", "Your session has expired. Sign in again")
	p.signInAs("adwoa")
	p.WaitForText("#error", "not an administrator. Sign in with another account")
	p.signInAs(signin.DevelopmentAdministrator)
	p.WaitForText("#user", "adwoa")
}

func testStoppedNodesAreShown(p consolePage) {
	nodes := p.Cluster.Nodes()
	p.ClickElement("#cluster-link")
	p.WaitForText("#cluster-view", "Cluster healthy")
	p.WaitForText("#cluster-view", release.Version)
	requireNoError(p.TB, nodes[len(nodes)-1].Kill())
	p.WaitForText("#cluster-view", "Cluster degraded")
	requireNoError(p.TB, nodes[0].Kill())
	p.WaitForText("#cluster-view", "Cluster unreachable")
	p.WaitForText("#error", "open the console on another node")
	p.waitUntilHidden("#cluster-view .if-current")
	p.WaitUntil("getComputedStyle(document.querySelector('#cluster-view'), '::before').content.includes('Out of date')")
	p.saveScreenshot("unreachable")
}
