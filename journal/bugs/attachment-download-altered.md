# A downloaded attachment had other bytes than were sent

**Fixed.** Found by a tester, a model.

go-message converts each text part that names a character set to UTF-8. **Download this part** saved the result, which a wrong label had spoilt for good.

`eachOfMessage` now undoes only the transfer encoding, and passes the label on. `member.readable` converts a part when it is shown or searched.

Test: `TestAnAttachmentIsUnpackedAsItWasSent`.
