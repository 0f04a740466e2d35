// BuiltInTexts.java reads this object for translation files, so it holds only string literals.
export const ENGLISH = {
  service: "Online voting",
  language: "Language",
  "navigation.vote": "Vote",
  "navigation.check": "Check receipt",
  "navigation.watch": "Watch the count",
  rehearsal: "Rehearsal. Ballots cast here have no legal effect.",
  electionId: "Election id",
  footer: "Your answers are encrypted on this device. Your codes never leave it.",
  "footer.office":
    "Voting codes are issued by {names}. To reach the election office, contact the sender of your voting letters.",
  helpline: "Help:",
  continue: "Continue",
  back: "Back",
  retry: "Try again",
  loading: "Contacting the election’s servers…",
  "error.title": "There is a problem",
  "error.unreachable":
    "This device could not reach any of the election’s servers. Check your connection and try again.",
  "error.manifest.id":
    "The servers describe a different election from the one with this id. Do not enter your codes. Contact the election office.",
  "error.randomness":
    "This browser has no secure random number generator, so it cannot keep your ballot secret. Use another browser.",
  "error.log.fork": "The servers contradict what they signed earlier. Contact the election office.",
  "error.unexpected": "The page could not complete this step. Reload it and try again.",
  "error.offline": "This device is offline. Connect it to the internet.",
  "error.interrupted":
    "The election’s service is interrupted. Your connection works, and saved ballots are safe. Try again in a few minutes.",
  "error.link":
    "This link is incomplete. Scan the QR code again, or type the address on your letter.",
  "error.part": "This part of the page could not be loaded. Voting is not affected.",
  "setup.title": "Connect to an election",
  "setup.introduction":
    "This copy of the page is not tied to an election. Enter the details that the election office has published.",
  "setup.idError": "Enter the 64 characters of the election id.",
  "setup.replicas": "Server addresses",
  "setup.replicasHint": "All of them, separated by spaces or commas.",
  "setup.replicasError": "Enter up to 31 addresses that start with https://.",
  steps: "Steps",
  "step.codes": "Codes",
  "step.choose": "Choose",
  "step.review": "Review",
  "step.receipt": "Receipt",
  "signIn.title": "Enter your voting codes",
  "signIn.introduction":
    "They are on your voting letters. Capital letters, spaces and dashes do not matter.",
  "signIn.nextLetter":
    "You also need code {number}. Scan the QR code of letter {number} with the camera app now, or type its code below. If you have scanned it already, this browser cannot combine letters: type the code.",
  "signIn.postponed":
    "The polling times were postponed. Your letter may state the original closing time, {closing}.",
  "signIn.closing": "Polls close on {closing}.",
  "signIn.times": "Polls open on {opening} and close on {closing}.",
  voterNumber: "Voter number",
  "voterNumber.error": "Enter the voter number from your letter, in digits.",
  code: "Code {number}",
  "code.hint": "{count} letters and digits",
  "code.length": "This code has {actual} characters. It should have {expected}.",
  "code.typo": "This code has a typing error. Compare it with the original.",
  "code.repeated": "You have entered the same code twice. Each letter has its own code.",
  notOnRoll:
    "This voter number with these codes is not on the roll. The codes have no typing error, so check the number. If you were sent a new letter, use its codes. Otherwise contact the election office.",
  pollsNotOpen: "Polls are not open yet",
  pollsClosed:
    "Polls have closed. With your codes you can still see whether a ballot is saved or counted for you, and get its receipt.",
  alreadyVoted:
    "A ballot is already saved for these codes, and this election allows only one. If it is not yours, contact the election office.",
  "revote.title": "You have already voted",
  "revote.text":
    "If you cast this ballot, it replaces your earlier ballot. Only the last one counts.",
  "revote.start": "Vote again",
  "question.position": "Question {number} of {count}",
  "question.error": "Select an answer, or select “Blank”.",
  blank: "Blank",
  "blank.hint": "Take part without choosing an answer",
  "review.title": "Review your ballot",
  "review.introduction": "Your ballot is encrypted, but has not been sent yet.",
  "review.change": "Change",
  "review.cast": "Cast my ballot",
  "review.replace": "Replace my earlier ballot",
  "review.final": "You cannot change your ballot after you cast it.",
  "review.reencrypted":
    "Your answers were encrypted again after the test, so this ballot has a new fingerprint.",
  fingerprint: "Ballot fingerprint",
  "challenge.offer": "Optional: test this device first",
  "challenge.explanation":
    "A second device can show what this one really encrypted. Write down the fingerprint above first. A tested ballot is never cast: your answers are then encrypted again.",
  "challenge.start": "Test this ballot",
  "challenge.title": "Scan this with a second device",
  "challenge.instructions":
    "That device must show your answers and the fingerprint that you wrote down. This code reveals those answers, so do not share it.",
  "challenge.notCast": "This ballot has not been cast.",
  "challenge.code": "Test code",
  "challenge.codeHint":
    "To type it, choose “Check receipt” and then “Open a test ballot” on the second device, or run “mixvote challenge”.",
  "challenge.finish": "Encrypt again and continue",
  "challenge.address": "The second device must open {host}.",
  "challenge.localCopy":
    "This QR code is not a link. Open your own checked copy of this page on the second device, and paste the code there.",
  qrCode: "QR code: {name}",
  "qrCode.show": "Show as a QR code",
  "opening.title": "Open a test ballot",
  "opening.invalid":
    "This test code does not hold a valid ballot of this election. Do not vote on the first device, and tell the election office.",
  "opening.result": "The test ballot holds these answers",
  "opening.advice":
    "If the answers and the fingerprint match, go back to the first device and cast your ballot. If not, vote on another device and tell the election office.",
  "opening.otherElection":
    "This test code belongs to another election. Open the same election on both devices.",
  "sending.title": "Sending your ballot",
  "sending.text":
    "Keep this page open. It is waiting for a receipt that {count} servers have signed.",
  "unconfirmed.title": "Not saved yet, may still count",
  "unconfirmed.text":
    "No valid receipt has arrived, but your ballot may have reached the servers. This page keeps sending the same ballot. It can never count twice.",
  "unconfirmed.leave":
    "Note this fingerprint before you leave, and enter your codes later on any device. This ballot is saved if your current ballot then has the same fingerprint.",
  "unconfirmed.stop": "Stop sending",
  "unconfirmed.interrupted":
    "Your connection works, but voting is interrupted at the election’s servers. Saved ballots are safe.",
  "unconfirmed.silent": "No server has answered yet.",
  "refused.title": "This ballot was not saved",
  "refused.text": "It will not count. A ballot that was saved earlier stays valid.",
  "refused.stale":
    "Another ballot with your codes was saved in the meantime. Start again if you want to replace it.",
  "refused.other":
    "The servers refused it ({code}). If this happens again, contact the election office.",
  "refused.revoked":
    "The election office has revoked these codes. Start again to see when and why.",
  restart: "Start again",
  "receipt.title": "Your ballot is saved",
  "receipt.signatures":
    "{count} of the {total} servers signed the receipt for exactly this ballot.",
  "receipt.replaces": "It replaces your earlier ballot.",
  "receipt.keep": "Keep your receipt",
  "receipt.purpose":
    "Use it after the count to check that your ballot was counted. It does not show how you voted.",
  trackingCode: "Tracking code",
  "receipt.download": "Download receipt",
  "receipt.print": "Print",
  "receipt.finish": "Finish and clear this device",
  "receipt.checking": "Checking this ballot",
  "receipt.changeable": "Until polls close, you can change your vote by entering your codes again.",
  "receipt.copy": "Copy tracking code",
  "receipt.recovery":
    "If the download does not start, take a screenshot. With your codes you can get this receipt again at any time.",
  "check.title": "Check your receipt",
  "check.introduction":
    "Find out whether your ballot is saved, replaced or counted. You do not need your voting codes.",
  "check.file": "Or use the receipt file",
  "check.submit": "Check",
  "check.severalReceipts": "This file has more than one receipt. Choose a file with only one.",
  "check.invalidFile":
    "This file is not a receipt. Choose the text file that you downloaded, or enter the tracking code.",
  "check.absent":
    "This election has no ballot with this tracking code. Check whether the code is from another election or a rehearsal. If it is from this one, check the receipt file too, and contact the election office.",
  "check.otherVoter":
    "Check the number against your letter: this receipt belongs to another voter number. If the number is right and you got this receipt when you voted, tell the election office.",
  "check.saved": "Your ballot is saved",
  "check.saved.text": "It is your current ballot. Check again after the count.",
  "check.replaced": "This ballot was replaced",
  "check.replaced.text":
    "A later ballot with your codes has replaced it. If you did not cast it, someone else has your codes: contact the election office now.",
  "check.counted": "Your ballot was counted",
  "check.counted.text": "It is part of the certified result.",
  "check.notCounted": "Saved, but there was no count",
  "check.notCounted.text": "Too few ballots were cast to keep them secret, so none was decrypted.",
  "check.contradicted": "The servers contradict your receipt",
  "check.contradicted.text":
    "Your receipt is valid, but what the servers now sign does not agree with it. This is not your fault.",
  "evidence.title": "What to do now",
  "evidence.text":
    "Download the evidence file. Send it to the election office and to an independent observer, and keep a copy. It shows your voter number, but not how you voted. They can examine it with this command:",
  "evidence.download": "Download evidence",
  "verified.title": "What this device verified",
  "verified.voter": "The ballot belongs to voter number {number}.",
  "verified.status": "The answer above was signed for this check, on {time}.",
  "verified.limit": "This check does not repeat the count. Anyone can do that with an audit.",
  "check.another": "Check another receipt",
  "check.removeFile": "Remove file",
  "check.withCodes": "No receipt? Get it with your voting codes",
  "check.damagedFile":
    "This receipt is incomplete or has been changed. Use the original file, or enter the tracking code.",
  "check.otherElection": "This receipt belongs to another election.",
  "check.empty": "Enter the tracking code, or choose the receipt file.",
  "check.cancelled": "Saved, but the election was cancelled",
  "check.cancelled.text": "No ballot is decrypted or counted. “Watch the count” shows the reason.",
  "phase.key_ceremony": "Keys are being created",
  "phase.awaiting_opening": "Waiting for polls to open",
  "phase.voting": "Polls are open",
  "phase.mixing": "Ballots are being shuffled",
  "phase.decryption": "Ballots are being decrypted",
  "phase.finished": "The count is complete",
  "phase.suspended": "Voting is suspended",
  "phase.embargoed": "Waiting for the publication time",
  "phase.starting": "The election is being set up",
  "phase.noResult": "No result",
  "step.setup": "Set-up",
  "step.voting": "Voting",
  "step.mixing": "Shuffle",
  "step.decryption": "Count",
  result: "Result",
  "watch.updated": "As of {time}. This is what the servers report; an audit proves it.",
  "watch.pause": "Pause updates",
  "watch.resume": "Resume updates",
  "watch.stale": "Too few servers have signed a status so far. This page keeps asking.",
  "watch.waiting": "Waiting for {names} since {time}.",
  "watch.paused": "Updates are paused",
  "watch.paused.text": "What you see below may be out of date.",
  "watch.disconnected": "No connection",
  "watch.unconfirmed": "The status is not confirmed",
  "watch.others": "{names} and {count} more",
  "watch.outdated": "The status is out of date",
  "watch.outdated.text":
    "No recent status has arrived. The election’s service may be interrupted; saved ballots are safe. This page keeps asking.",
  "next.title": "What happens next",
  "next.key_ceremony":
    "The servers and mixers create the election key together, so that none of them can decrypt alone. Polls open on {opening}.",
  "next.awaiting_opening": "Polls open on {opening}.",
  "next.voting": "Polls close on {closing}. Then the ballots are shuffled.",
  "next.mixing":
    "Once a shuffle is verified or its time runs out, the next ready mixer takes over. Decryption follows the last one.",
  "next.decryption":
    "The servers and mixers decrypt the shuffled ballots together. Then the servers certify the totals.",
  "next.detail": "Technical detail",
  "next.suspended":
    "An outage near the closing time has suspended voting. Saved ballots are safe. Polls will either reopen or close: look again in a few minutes.",
  "next.embargoed":
    "All shuffles are verified. The ballots stay encrypted until the embargo on the result ends.",
  "next.embargo": "No ballot is decrypted before {time}.",
  "forecast.result": "The result is expected at about {time}.",
  "forecast.blocked":
    "The count cannot finish with the servers and mixers that work now. Saved ballots are safe.",
  "forecast.deadline": "{name} is awaited until {time} at the latest.",
  "forecast.noDeadline":
    "No deadline applies to {names}: the count goes on once enough have answered.",
  "turnout.title": "Turnout",
  "turnout.count": "{count} of {total} voters",
  "turnout.chart": "Turnout over time: from 0 on {start} to {count} on {end}",
  "turnout.changes":
    "Codes replaced: {reissued}. Revoked for a vote on paper: {paper}. Revoked as not entitled: {ineligible}.",
  "cascade.title": "Shuffling",
  "cascade.text":
    "After the close, each mixer in turn shuffles all ballots and proves that it changed none. One honest mixer is enough to keep votes secret.",
  "cascade.since": "since {time}",
  "cascade.none": "Not started",
  "cascade.absent": "Not ready yet",
  "cascade.ready": "Ready",
  "cascade.leased": "Shuffling now",
  "cascade.under_review": "Being verified",
  "cascade.accepted": "Verified",
  "cascade.excluded": "Excluded",
  "cascade.voided": "To be repeated: an earlier step was invalid",
  "cascade.expired": "Ran out of time",
  "cascade.out_of_attempts": "No attempts left",
  "cascade.evidence": "Evidence:",
  "cascade.invalidCommitment": "The servers rejected the proof of its commitment.",
  "cascade.progress": "Verified shuffles: {count} of {total} mixers.",
  "cascade.invalidShuffle": "The servers rejected the proof of its shuffle, which is not used.",
  "cascade.missed": "Did not take part",
  "cascade.replicas":
    "Because a mixer was left out, servers shuffle too, so that leaving it out cannot weaken secrecy.",
  "result.summary": "Ballots counted: {count}. Of those, invalid: {invalid}.",
  "result.certified": "Certified on {time}. Percentages exclude blank answers.",
  "result.leader": "“{choice}” has the most votes, ahead by {margin}.",
  "result.tie": "No answer is ahead: there is a tie.",
  "result.download": "Download a summary",
  "result.minimum": "A count needs at least {count} ballots.",
  "result.summaryOnly":
    "The summary holds only these totals. The election office publishes the full result file, which an audit can check.",
  "result.proven":
    "This device has verified that {count} servers entered these totals in the public record.",
  "result.unproven":
    "These totals are signed, but came without their proof from the public record.",
  "audit.title": "Audit it yourself",
  "audit.text": "After the count, anyone can verify every proof and recompute the result.",
  "audit.copy": "Copy the command",
  "audit.program":
    "Get the open-source program mixvote, and the election id, from the election office or from one of the operators above that you trust.",
  "audit.record":
    "Run the command below. It downloads the public record, which can take many gigabytes. One working server is enough.",
  "audit.success":
    "If all is well, it prints “The election is verified”, and the same totals as this page.",
  idle: "Are you still there? To protect your vote, your codes and answers will be cleared in two minutes.",
  "current.saved": "Your current ballot has the fingerprint below.",
  "current.savedAt": "Your current ballot was saved on {time}.",
  "current.text":
    "No later ballot is saved. If you did not cast this one, tell the election office.",
  "current.closed": "Polls have closed. Check again after the count.",
  "noBallot.title": "No ballot is saved for your codes",
  "noBallot.notOpen": "Your codes are correct: keep them and come back later.",
  "noBallot.suspended":
    "Voting is suspended after an outage, and may reopen. Keep your codes and try again in a few minutes.",
  "noBallot.closed":
    "Polls have closed, and nobody has voted in your name. If you have a receipt, check it under “Check receipt”.",
  "noBallot.cancelled":
    "No ballot is saved for your codes, and none can be cast. “Watch the count” shows the reason.",
  "stopped.title": "Sending stopped, but this ballot may still count",
  "stopped.text": "It may have reached the servers already. Stopping does not withdraw it.",
  "banner.sending": "Your ballot is not saved yet. This page keeps sending it.",
  "banner.ended": "The servers have answered about your ballot.",
  "banner.open": "Show its status",
  "banner.earlierSending": "This device is still sending a ballot from an earlier visit.",
  "banner.earlierEnded": "This device is no longer sending a ballot from an earlier visit.",
  "banner.earlierAdvice": "If it is yours, enter your codes to see whether it was saved.",
  "exit.idle": "This page was cleared after 10 minutes without input.",
  "exit.reload": "Reloading the page has cleared your codes.",
  "exit.otherTab": "This tab was cleared, because voting continued in another tab.",
  "exit.left": "The previous visit has ended, and its codes were cleared.",
  "exit.notCast": "The answers entered here were not cast.",
  "exit.cast": "Enter your codes to see whether a ballot is saved for you.",
  "unchecked.title": "Could not check this ballot",
  "unchecked.text":
    "Its receipt is valid, but a later ballot may have replaced it. This page keeps trying.",
  "finish.title": "Have you kept your receipt?",
  "finish.text":
    "Finishing removes it from this device, and does not affect your ballot. Only a receipt that you keep can prove that a ballot was lost.",
  "finish.cancel": "Back to the receipt",
  "copy.done": "Copied",
  "copy.failed": "Could not copy: select the text",
  "interrupted.service": "The election’s service is interrupted",
  "interrupted.voting": "Voting is interrupted",
  "interrupted.voting.text":
    "The election’s servers cannot save ballots at the moment. Saved ballots are safe. Keep your codes and try again in a few minutes; the closing time may be postponed.",
  "interrupted.count": "Counting is interrupted",
  "interrupted.count.text":
    "Saved ballots are safe, and you need not do anything. The count continues when enough servers are back.",
  "health.title": "Servers and mixers",
  "health.source": "As reported by one server, {source}. This is not verified.",
  "health.alarm":
    "According to {source}, {name} reports a failed check ({alarm}). This is a claim, not proof.",
  "health.replicas": "{count} of {total} servers; needs {required}",
  "health.mixers": "{count} of {total} mixers; needs {required}",
  "health.spare": "{count} spare",
  "health.missing": "{count} too few",
  "health.working": "Those that are working",
  "health.roles":
    "Servers, also called replicas, keep the public record of encrypted ballots. Mixers shuffle the ballots so that none can be traced to its voter.",
  "health.failure": "According to {source}, not working since {time}: {names}.",
  "health.safe": "Saved ballots are safe.",
  "health.blocked": "The count cannot finish until enough of them return. Saved ballots are safe.",
  "threshold.voting": "Saving ballots",
  "threshold.ceremony": "Creating the key",
  "threshold.shuffle": "Shuffling",
  "threshold.decryption": "Decrypting",
  "node.ready": "Working",
  "node.not_ready": "Not ready",
  "node.unreachable": "No answer",
  "node.other_election": "Wrong election",
  "wait.busy": "The servers are very busy. Keep this page open: it keeps trying.",
  "wait.next": "Next attempt in {seconds} s.",
  "cancelled.title": "The election was cancelled",
  "cancelled.text":
    "No ballot is decrypted or counted. The servers’ operators recorded this on {time}, with the reason:",
  "revoked.title": "These codes were revoked",
  "revoked.paper":
    "On {time}, the election office recorded that you vote on paper. You cannot vote online, and no ballot is saved for you.",
  "revoked.ineligible":
    "On {time}, the election office recorded that you are not entitled to vote. No ballot is saved for you.",
  "revoked.receipt":
    "If this is wrong, contact the election office now, and keep the receipt of the revocation. {count} of the {total} servers signed it.",
  "operators.title": "Who runs this election",
  "operators.replicas": "Servers",
  "operators.mixers": "Mixers",
};
