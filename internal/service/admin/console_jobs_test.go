package admin_test

import (
	"fmt"

	"korvel.example/korvel/internal/sim/fixture"
)

// chooseFile uses a script, because the browser's file dialog is outside the page.
func (p consolePage) chooseFile(selector, content string) {
	p.Helper()
	p.EvaluateScript(fmt.Sprintf(`(transfer => {
		transfer.items.add(new File([%q], "list<b>.csv"));
		return Object.assign(document.querySelector(%q), { files: transfer.files }).dispatchEvent(new Event("change"));
	})(new DataTransfer())`, content, selector))
}

func testListIsRevokedAsOneJobAndRecovered(p consolePage) {
	for _, user := range []string{"listed-a", "listed-b"} {
		p.requireSuccess(p.enrolUser(user).CreateGroup(p.ctx))
	}
	p.ClickElement("#jobs-link")
	p.chooseFile("#device-file", "listed-a,laptop\nlisted-b\n")
	p.WaitForText("#device-list", "line 2")
	p.chooseFile("#device-file", "\ufeffUser;Device\r\nLISTED-A;Laptop\r\n\r\n<i>nobody;laptop\r\nlisted-b;laptop\r\n")
	p.WaitForText("#device-list", "Devices: 2. Users: 2. Users who keep no device, and must recover their accounts: 2.")
	p.WaitForText("#device-list table", `user "<i>nobody" has no account`)
	p.ClickElement("#start-job")
	p.WaitForText("#confirmation-warning", "not revoked: 1")
	p.ClickElement("#confirm")
	p.WaitForText("#job-progress", "Locked out and sealed, groups pending")
	p.WaitForText("#job-progress", "not revoked by this job: 1")
	p.WaitForText("#job-progress", "no member online (2)")
	p.waitForRowCount("#job-list", 1)
	p.saveScreenshot("job")
	p.SetViewport(360, 640)
	p.WaitUntil("[...document.querySelectorAll('html, .card')].every(e => e.scrollWidth <= e.clientWidth)")
	p.SetViewport(1280, 900)

	p.startDevice(fixture.RecoverWithApprover(func(user, code string) error {
		p.chooseFile("#code-file", fmt.Sprintf("%s,%s\nlisted-b,%[2]s\n", user, code))
		p.ClickElement("#approve-list")
		p.ClickElement("#confirm")
		p.WaitForText("#code-list", "Approved: 1.")
		p.WaitForText("#code-list table", `is not a recovery code of user "listed-b"`)
		return nil
	}), "listed-a", "new laptop")
	p.WaitForText("#job-progress", "who must recover their accounts: 1.")
}
