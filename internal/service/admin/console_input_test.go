package admin_test

func testClosedDialogDoesNotTakeFocus(p consolePage) {
	p.openUser(p.enrolUser("typist").User())
	p.ClickElement("#deactivate")
	p.waitForFocus("#cancel")
	// A busy browser handles the user's next click before it dispatches the close event.
	p.EvaluateScript(`(document.querySelector("#confirmation").addEventListener("close", () => window.isClosed = true),
		document.querySelector("#cancel").click(), document.querySelector("#prefix").focus())`)
	p.WaitUntil("window.isClosed")
	if focusedID := p.EvaluateScript("document.activeElement.id"); focusedID != "prefix" {
		p.Fatalf("the focus is on %q, expected prefix", focusedID)
	}
}

func testLatePanelDoesNotTakeFocus(p consolePage) {
	p.enrolUser("latecomer")
	p.interceptCalls("GetAccount", "(window.delayedCall ??= Promise.withResolvers()).promise")
	p.EvaluateScript("location.hash = 'user=latecomer'")
	p.WaitUntil("window.delayedCall")
	p.PressKeys("late")
	p.EvaluateScript("delayedCall.resolve()")
	p.WaitForText("#user", "latecomer")
	p.PressKeys("comer")
	p.WaitUntil("document.querySelector('#prefix').value === 'latecomer'")
}

func testUpdateDoesNotCancelClick(p consolePage) {
	laptop := p.enrolUser("clicker")
	p.openUser("clicker")
	releaseButton := p.PressElement(buildRevokeSelector(laptop))
	p.requireSuccess(laptop.CreateGroup(p.ctx))
	// The reply with the group count is followed by the poll's last call. The timer fires after its reply is handled.
	p.EvaluateScript(`(originalFetch => window.fetch = async (url, options) => {
		const response = await originalFetch(url, options);
		const text = await response.text();
		if (url.includes("ReadAuditLog") && window.hasNewCount) setTimeout(() => window.isPollDone = true);
		window.hasNewCount ||= JSON.parse(text).groupCount === 1;
		return { status: response.status, text: async () => text };
	})(fetch)`)
	p.WaitUntil("window.isPollDone")
	releaseButton()
	p.WaitForText("#confirmation", "Revoke device")
	p.WaitForText("#devices", "Groups: 1")
}
